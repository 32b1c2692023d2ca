# Five replicas can have no leader if a link is broken, and two are down or slow

Status: open.

## How it showed

In the simulator, in the sweep for [a slow minority](five-replicas-with-a-slow-minority-have-no-leader.md), alike before and after that fix. For example, `s0d` hangs, `s0e` takes 2 s for each save, and `s0a` does not hear `s0c`.
The shard served nothing in the next 40 s, although `s0b` reaches a quick majority. Of 10,832 combinations in which three replicas that can save were all in touch, 493 served nothing in the last 20 s. Before that fix it was 3,026.

Without a broken link, it took slower disks. With the leader and one more replica dead, and two or three saving in 4.5 s, nothing was served in 40 s. One such case showed at 3.5 s, and none at 3 s. That was not traced.

Requests are refused, and nothing is lost. The sweep found no such case among three replicas.

## Cause

Only one case was traced, in which the shard served again after 18 s. A replica wins a pre-vote with the help of a slow or hung peer, whose promise then comes late or never. It gives up after 2 s.
Its peers then all campaign at once, and the highest ballot prevails, whether or not its owner reaches a quick majority. So the replica that could win may lose every round.

## Fix

None yet. A candidate that has failed could let the others go first.

## Test

`five_replicas_serve_with_a_hung_disk_a_slow_one_and_a_broken_link`, in `testing/sim/tests/sim/slow_disks.rs`, is expected to fail.

## Cost

None.

## Attempts that failed

None was made.
