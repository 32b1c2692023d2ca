# The multicast in a crate of its own

Status: current.

## The problem

Skeen's algorithm was about 900 of the protocol's 18,567 lines, in two folders that were mostly about other things. Flow control started the proposal, and the
throttle ran the certification. The learner carried a flag about small disks. `Open` had 30 fields, and a transaction's phase followed from four of them.

## The options

| Option | Why, or why not |
| --- | --- |
| Move the learner as it was | An estimated 130 lines shorter, but it would know of dates, origins and disks through the messages' types. |
| Move the lock table too | Rule 2 would be in the crate. But the table knows escrow, scripts, reads and congestion, in 1,000 lines. |
| **Rules only, generic over what a vote says** | Chosen. 658 lines, of which 86 are the introduction. The caller brings log and locks, and gets duties and steps back. |

The price is `protocol/src/learner.rs`, which translates messages. In return `tests/model.rs` builds a whole cluster on the crate in about 200 lines.

`Open` now has ten fields. `delivery/flow` returns admissions, objections and lists, and no longer logs, sends, runs or ends anything. Its
advice is still given by methods of `Scheduler`, so only review keeps it that way. Delivering without a vote was spread over three files, and is now `alone.rs`.
Debug builds recount the lock table at every sweep. That found no error.

## The same traces

`cargo run -p skein-sim --example digests` prints a hash of each seed's whole trace. For load seeds it hashes the counts and the report.

| Step | Plain, lifetimes and storage seeds | Load seeds | Differed |
| --- | --- | --- | --- |
| `skein-format`, grouped messages, `routing/` | 2,000 each | 100 | 1, [which did not replay at all](bugs/storage-seed-does-not-replay.md) |
| `skein-multicast`, and the new `delivery/` | 2,000 each | 10 | 4, all with small disks |
| `time/`, and shorter wiring | 2,000 each | 10 | None |

Those four show the one intended change, which that step's commit message wrongly says left all traces alone. That another shard has a small disk is now remembered for the shard,
for 4 s after its last such proposal, and not for each transaction. So a leader asks for an announced reply slightly more often. With only that change made to the parent,
all 4,000 plain and lifetimes seeds matched.

The digests caught two slips in a draft on which all 1,800 seeds passed their checkers:

- The stall timeout took no samples, because it was now asked after the phase had become final. It would have stayed at its minimum.
- The learner did not prune its waiting lists during its first 4 s. That showed as a microsecond of simulated work.

## The model

It catches four planted bugs: a vote that counts under any ballot (at seed 11) or for any timestamp (8), a final timestamp without the saved clock (764), and a lock that moves on a tentative timestamp (4).

Its first version stalled at seed 634. I had left out the message that tells an outcome, as a mere shortcut. It is needed: a new leader may learn the outcome from its predecessor's vote and
never vote itself, while the others already count only its ballot.

## Speed

These are the servers' µs of CPU for each booking, in release builds on 3 × 3 with 1 ms links. The machine's load was over 50, and runs lasted 12 s. All audits were clean.

| | 4ed77cb2 | The parent | With the crate |
| --- | --- | --- | --- |
| In turns, 15,000 a second | 259, 193, 206 | 237, 265, 215 | 203, 216, 216 |
| Side by side, 8,000 a second, all across shards | | 307, 335, 323 | 307, 337, 323 |

## Size: a miss

The aim was that `protocol` and the crates taken from it be shorter than it had been. The estimate for this step was −200 lines.

| | All lines in `src` | Without comments, blank lines and tests |
| --- | --- | --- |
| 4ed77cb2 | 18,567 | 12,665 |
| Taking out `skein-format` | +163 | +64 |
| Taking out `skein-multicast` | +562 | +327 |
| Shorter wiring | −27 | −32 |
| Other work meanwhile | +177 | +88 |
| 9c5e6155 | 19,442 | 13,112 |

A boundary costs lines: accessors in place of fields, types for advice, the translation, and a comment on every public item. The lock table's recount adds 60. I looked for duplicated logic in `delivery/` and
most of `delegate/`, and found little. To be much shorter the protocol must lose a mechanism, such as the announced replies for small disks.

## A model review

By reading, it found no fault in the move:

- `AbandonInherited`, `AbandonAfterVote`, `VotedReadsStayInDoubt`, `TentativeTimestampIsKnown`, `NoRevote` and `SnapshotOmitsKeysThatOthersFindAlive` plant the same bugs as at 4ed77cb2.
- It found no message, input or inherited transaction that reaches the new assertions. Callers check the phase first, and a new leader's clock covers every logged proposal.
- `may_be_abandoned` means what it did, because a part that takes a snapshot is always marked as a read of several shards.

The [two tests that take the quicker of two runs](one-moment.md#the-tests-of-the-holds) came from a review of [the holds](bugs/ttls-of-two-shards-count-from-two-instants.md#review).
That of distant shards belongs to neither bug that partly returned. Its first run alone would now fail: at 80 ms it takes 8.2 times the distance, and the limit is 7.
`a_read_is_not_given_up_just_after_its_decision` passed with its fix taken out. The new `a_pttl_of_a_distant_shard_is_answered_at_the_first_attempt` fails without that fix, and has the old distances and limit in every run.
