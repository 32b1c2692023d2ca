# Far site is never safe to stop

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

A healthy, locked cluster with a site 70 ms away can never be restarted or upgraded node by node.

Promise (docs/sites.md): "Timers follow the measured distances, and need no setting." And `skein restart` restarts every node while the cluster serves, unless a shard has no replica to spare (docs/operations.md).

Site c is 70 ms from the others, one way, as Europe is from the west of America. `skein status` says "Healthy". But `skein restart` restarts no node: "shard 0 has no replica to spare: s0c has no link with s0a". That link works. `/safe-to-stop` is answered by the same check.

Cause: Observer::reaches (crates/server/src/monitoring/observer.rs) tests a link by a new connection, within a fixed LINK_TIMEOUT of 400 ms. With TLS that takes three round trips, so a link fails from 67 ms on. Without TLS it fails at 100 ms. The waits of safe_to_stop.rs and isolation.rs are derived from the same constant.

Fix, untried: add three measured round trips of that site to these timeouts.

CONTROL=1 puts the site 50 ms away.

## Test

`testing/known-bugs/far-site-is-never-safe-to-stop.py` is expected to fail.
