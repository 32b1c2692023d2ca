# HAProxy config rejects nodes with IP addresses

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

If the file `hosts` has IP addresses, the shipped HAProxy config marks every node as down, and no client gets through.

Promise (docs/deploying.md, Load balancers): deploy/haproxy.cfg "is a tested configuration", with a line for each node's client address.

`skein init` takes IP addresses, and puts them into the certificates as such. HAProxy's `verifyhost` compares only DNS names and the common name, so it says "Server presented an SSL certificate different from the configured one". The manual does not say that hosts need names for this. scripts/load-balancer does not notice, because it drops the shipped `server` lines, and writes its own without `verifyhost`.

Cause: `verifyhost HOST` in deploy/haproxy.cfg, against a certificate whose only DNS name is `generation-G.replica-R.shard-S.skein.invalid`.

Fix, untried: also put an address into the certificate as a DNS name, or have the config verify the name above, and test the shipped lines.

CONTROL=1 verifies that name. It needs haproxy, and SKEIN_SOURCE: see user_`kit.py`.

## Test

`testing/known-bugs/haproxy-config-rejects-nodes-with-ip-addresses.py` is expected to fail.
