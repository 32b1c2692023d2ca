# Crowd of searching scripts is never refused

Status: open. A model testing 0.4.0 as users would found it. No fix has been tried.

Buyers whose script searches for a free seat get no answer for minutes, on a healthy cluster.

docs/commands.md, Timeouts and pools: "Under overload or contention, a node keeps trying for 0.7 s plus twelve round trips. It then refuses the request, unless an attempt is under way." docs/scripts.md, Limits: a script without a token has 2 s to reach its write.

The first 900 seats are taken, and their keys are spread over the shards. 300 clients each send one script without a token, which draws numbers until it finds a free seat. After 15 s most or all of them have had no reply, although none could have written after 2 s. The node's frontends keep two or three cores busy, and go on after the clients have closed their sockets. One such client alone gets the documented error after about 4 s.

Cause. Each run finds one more seat, so a request makes some 600 runs and fetches, each longer than the last. A fetch that brings new records is no conflict (`Execution::on_answer` in crates/commands/src/script/mod.rs), so `has_tried_long` never gives up. And a fetch is no write, so `Clients::take_up` (crates/frontend/src/clients/passing_on.rs) never looks at its age. Nothing ends a request before its last run.

Suggested fix (untried): end a request without a token as soon as it is too old to write and its run has a write. Stop fetching for a closed connection, and refuse a request whose runs mostly wait for those of others.

With CONTROL=1 no seat is taken.

## Test

`testing/known-bugs/crowd-of-searching-scripts-is-never-refused.py` is expected to fail.
