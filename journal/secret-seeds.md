# Secret seeds for hash tables

Status: current.

## The problem

Whoever chose names could [keep another name out of a collection](bugs/crafted-names-lock-a-member-out.md). A seed must be secret, yet the same for all who run a step: the client's node for a script, the leader, each follower, and the feed. It decides what `SPOP` picks, even within the transaction that makes the set.

## Where it comes from

| Option | Why, or why not |
| --- | --- |
| The transaction's timestamp | It is close to the wall clock, so a client can try all candidates. |
| The leader draws it when it proposes | A script that fills a set and pops from it has run before that, and would be stale for ever. |
| One secret for the cluster | A key would hash alike for good, which suits scans. But there is no place for it: the config is public, and unlocked clusters have no keys. |
| **The step brings it along** | Chosen. The client's node draws it. All who run the step have it, and no rule of the protocol changes. |

A step cannot know whether its key exists, so each one that could add a first name carries a seed. In memory it lies beside the operation, so no code that matches on operations can overlook a seeded one. I forgot at first that `HSETEX` makes a hash by an operation on deadlines, and the test of all ways found that.

A script's seeds follow from the secret of its call, so every run makes the same steps. That secret also seeded `math.random`, from which a client could have worked it out. At level 5 both are separate hashes of it.

## The hash

A scan's cursor is a name's hash, and XXH3 would give its seed away. SipHash-1-3 with a 64-bit key does not.

## Scans

Redis has one seed for a process. So a scan sees every member that stays, even if `SUNIONSTORE`, `RENAME` or a block with `DEL` replaces the set meanwhile. A fresh seed would break that. **So a table that replaces another within one transaction takes over its seed,** or its lack of one.

The feed runs all members of a batch in one pass, where a vote runs each alone. It must therefore be told where a member begins, or it would take over the wrong seed and report other picks.

## The format

The seed follows the header's list of page sizes, marked by a 0, with which no old list ends. New kinds of value would have been needed for three types, and every reader of records would have had to learn them. Moves and backups copy the header as it is.

## Cost

These are counted, not timed.

- 8 bytes in the log for each step that may add a name, which for `HSET` is each field. About 11 bytes in each header.
- One SipHash for each name, in place of two XXH3.
- A command that overwrites a key with a collection now reads the old record.
- While nodes activate level 5, a replacement that was planned at level 4 has no seed. A scan across just that can miss members.
