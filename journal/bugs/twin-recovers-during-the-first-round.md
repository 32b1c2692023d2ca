# A node that ran twice took a lower fence than its twin

Status: fixed.

## How it showed

In the simulator, in a review of [the repeated first round](old-disks-in-turn-repeat-a-fence.md). There are five replicas, and the ballots are ahead of the wall clock.

1. `b` starts on its volume, and then a second time, on an empty folder. Only `c` answers the second process.
2. `c` restarts before it has saved that epoch. After a true confirmation, the first process recovers with `c` and `d`.
3. `d` loses its disk. It answers the second process, and so do `a` and `e`. With `c`'s answer that is enough, and none shows the volume's fence. The second process picks a lower one.
4. `d` recovers, so the later rounds do without `c`. The second process fills the folder, and commits a write with `c` and `d`.
5. `b` gets its volume back. Under [the rule that excused a disk from earlier fills](unfinished-fill-outdates-a-sound-disk.md), `a`, `b` and `e` serve without the write after a true confirmation.

Without that rule the write is kept, but `b`'s incarnation still goes back.

## Cause

The first round was repeated only if its census relied on the tolerance. But the answer of a sound peer also goes stale, if that peer restarts and forgets the asker's epoch.

## Fix

That rule is taken back, and a replica of five always repeats the first round. A twin then needs one of the peers that go on to promise the fence. That peer has ignored the twin since its first answer.
So a majority held the twin's fence before the repeated round began, and that round finds it.

## Test

`a_fill_outdates_a_volume_that_has_recovered_during_its_first_round`, in `testing/sim/tests/sim/outdated_disks.rs`. With neither change it reads a stale value, and with only the first it finds a lower incarnation.

`a_fence_is_forgotten_by_one_peer_after_another` now cuts each start one round trip later, to reach the same state. Otherwise it missed its mutant.

## Cost

One more round trip, without a save, at every start of one of five replicas. The wait that the rule had ended is back.

## Attempts that failed

None.

## Review

A model review took out the repeated round, and the test then found incarnation 3603 after 3604.

It was read against a twin with a lower and with a higher epoch, a twin that recovers during the repeated round, a respondent that has a twin of its own or raises its epoch, a successor, and three replicas.
In each case some respondent either shows the twin's fence, or makes the recovery start over. Random schedules aimed at this lost nothing either: 9,000 of them, of three and five replicas, with twins on empty folders and on copies,
late volumes, handovers and true confirmations, and with the ballots ahead of the wall clock. About one in 130 tripped the check that no replica without a commit could be elected,
which knows only one disk of a node that runs twice. Without that check they kept every other invariant.

The reading did find [a confirmation that outlived its truth](confirm-then-clone-loses-write.md), which is older than this fix.
