# Five replicas have no leader if three are down or slow, and only one or two of those are slow

Status: fixed.

## How it showed

In the simulator, in a review of [the fix for slow disks](slow-disks-leave-a-shard-without-a-leader.md), of which this is the rest.
Of five replicas, two are down and one takes 2 s for each save, or one is down and two take that long. A majority is up and in touch, and every save ends.
Yet the shard kept no leader, and refused reads and writes until a replica was back or a disk was quick again. Nothing was lost. Three replicas were not affected.

## Cause

A leader or candidate waits for slow disks only if no other leader could do without them. Here it could not tell. The silent replicas may be cut off from it alone,
and then the quick peer that answers it could lead a majority of quick disks. So it gave way after a second or two, and so did the next.

## Fix

It now finds out; see `Search` in `crates/protocol/src/group/slow_disks.rs`. Once its majority is 250 ms late and a peer reports a slow save, it asks its followers eight times a second to call the other replicas.
They pass on who has answered. It waits, muted and for up to 10 s as before, if it is in touch with a majority and no other replica has been found.
Then every majority that one of those replicas could lead or join needs the same disks. If another is found, the former rules apply.

A search decides only when a leader steps down or a candidate gives up. It counts towards no vote, ack or read. Three replicas never search.

## Test

In `testing/sim/tests/sim/slow_disks.rs`: `five_replicas_serve_with_one_slow_disk_and_two_dead`, `five_replicas_serve_with_two_slow_disks_and_one_dead` and `a_leader_of_five_gives_way_once_a_follower_reaches_the_silent_replicas`.
The mutant `SearchFindsNobody` fails the last.

**A sweep in the simulator,** with and without the search. Each replica was sound, dead, slow (2 s a save) or hung, with at most a minority dead or hung. Three replicas got every set of one-way cuts.
Five got none, one cut in one or both directions, or one replica that cannot send or cannot receive. Each live replica had a client, for 40 s.

| | Combinations | The same | Better | Fewer or later commits | Served in the last 20 s only without the search |
| --- | --- | --- | --- | --- | --- |
| Three replicas | 1,328 | 1,328 | 0 | 0 | 0 |
| Five | 15,632 | 12,310 | 3,283 | 39 | 0 |
| Five, up to four random cuts, saves of 0.6 to 3.5 s | 3,000 | 2,678 | 294 | 28 | 0 |

The 67 were each repeated with 25 other delays and save times, and also with searches whose results were ignored. In 56 the results never mattered: the messages shift timers by milliseconds, and so
[which candidate wins](five-replicas-with-a-broken-link-can-have-no-leader.md). That goes both ways, and single runs lost up to 13 s. In the other 11, the commits of all 25 runs together were between 2% fewer and 6% more.

## Cost

Peer protocol 17: one more message. While five replicas wait for a slow disk, they exchange up to 320 small messages a second for the search.

With two replicas down and one disk hung, or one down and two hung, the leader now stays muted for 10 s before it steps down, as among three.

## Attempts that failed

**Waiting whenever the slow peers and the leader are a majority.** That served with two slow disks and one dead replica. But with two hung disks and one broken link, the same replica waited for 10 s,
was a candidate for 10 s, and campaigned again. The three sound replicas, which had served after 3.4 s, never did. A hung disk can stay so for hours, so that was the worse bug.

## Review

A model review found no fault. From the code: a search passes the same checks of epochs, generations and origins as any message of the group. Learners and recovering replicas do not answer it, and could not vote either.
A `Found` with an unknown replica is ignored, and a late one only brings back the former rules for half a second. Each step causes only the next, so one search is at most 40 messages.
Every wait still ends after 10 s without progress, and a leader whose own log hangs does not use the new rule, so it still transfers its leadership.

`five_replicas_are_quick_again_once_a_silent_one_is_back` restarts a replica during the searches, with the slow disk at the leader or at a follower. The sweep was not repeated.
