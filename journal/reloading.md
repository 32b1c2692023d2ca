# Changing users and keys while nodes run

Status: current.

**The problem.** A new password took a restart of every node, and meanwhile some nodes took only the old one and some only the new. A key that had been issued anew still opened the peer port, and changing the authority needed a full stop.

SIGHUP now has a node read all its files of keys, and exchange them as one set, or not at all. None of the alternatives was built.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| How does a removed user's connection end? | Each frontend tries every connection's password again, once for each reload | A check with each command | That costs every request, and never reaches a subscriber or a blocked client. |
| And one whose role has changed? | It is closed too | Changing its rights in place | Its open block, its wait and its scripts were permitted under the old role. |
| How is a key revoked? | For each identity, the earliest end that a certificate may have | A list of fingerprints | That misses a key whose file is lost, or which another copy of the folder has issued. |
| | | Pinning the one valid key | A node with a new key would be shut out until every other had the new pin. |
| When does `issue-cert --all` revoke? | Only at `--retire-old` | At once, as for one node | The first node to reload would shut out all the others. |
| How does a new authority begin? | It is trusted one step before it signs | Both at once | The same, and clients need time. |

## Traps

- **`ExecReload=kill -HUP` would have done nothing.** systemd copies `LoadCredential=` files only at the start. The unit's reload therefore copies the present files to a folder that the node tries first.
  A node that restarts itself after damage looks there too, or removed users would come back. A test runs the unit's command lines, and `systemd-analyze verify` accepts it, but it has not run under systemd.
- **An empty file is a valid list of users,** and `scp` makes one for a moment. A reload refuses it.
- **A `ca.pem` that was cut off in its second certificate** used to pass for one with a single authority.

## Measured

A debug build on 4 × 3 at 1,000 bookings a second for 15 s, on a busy machine, one run each.

| | p99 | p99.9 | Longest | Unanswered |
| --- | --- | --- | --- | --- |
| No change | 31.8 ms | 41.5 ms | 78 ms | 0 |
| `--all`, and then `--retire-old`, each reloaded on all nodes at once | 32.1 ms | 47.0 ms | 76 ms | 0 |

The last step closes every link that was opened with an old key, which looks like a crash: two of the four shards changed their leader. Opening new links first would avoid that, but is not worth new rules for links in a step that is so rare.
In a first run the load generator had not been given the new `ca.pem`, and could not reach the new leaders. That is why clients come first in the manual.
