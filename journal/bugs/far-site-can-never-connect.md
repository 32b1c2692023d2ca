# Far site can never connect

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

A locked cluster with a site 100 ms away never serves, since the nodes there can make no connection with the others.

Promise (docs/sites.md): "Timers follow the measured distances, and need no setting." The manual names no greatest distance, and `skein up --sites` accepts this one. By docs/promises.md, 5, a shard serves while a majority is up and in touch.

Sites a and b are 10 ms apart, and c is 100 ms from both, one way, as Asia is from Europe. No link is cut and every node runs. Yet all three stay "recovering" for good, "waiting for s0c to answer". The same cluster serves without TLS, which no real deployment goes without.

Cause: Connector::open (crates/server/src/net/connector.rs) gives a handshake a fixed HANDSHAKE_TIMEOUT of 600 ms. With TLS it takes three round trips: TCP, TLS and the hello. So every dial is given up once a round trip takes 200 ms, and no later one gets more time.

Fix, untried: lengthen the timeout after each dial that has run out of time, or by the time that the TCP connection took.

CONTROL=1 puts the site 80 ms away.

## Test

`testing/known-bugs/far-site-can-never-connect.py` is expected to fail.
