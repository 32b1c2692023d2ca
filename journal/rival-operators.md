# Rival operators, and changes that win by a higher number

Status: current.

## The problem

[Two additions of shards could both commit](bugs/rival-additions-both-commit.md), because a change of the roster fitted any lower version. A higher number is the right test for *news* of what has been decided,
since all decided states form one sequence. It is the wrong test for the decision itself, which must fit only the state that it was made from.

## Options

| Option | Protects level 3? | Verdict |
| --- | --- | --- |
| A new control that names its predecessor | No. A verdict may change only with a level, so an upgraded cluster would keep the bug until it is finalized. | It was the first plan. |
| Add one shard in each transaction | Yes | Rivals interleave, and each operator ends with some of the shards. A list of founders names shard numbers, so the rest would be useless. |
| Each leader turns away a change that does not descend from its roster, or meets another open one | Yes, even if an old leader proposes | Two symmetric rivals refuse each other. It is a second rule beside the verdict, and only for old programs. |
| **Send additions as `Evict`** | Yes | Chosen. |

`Evict` already said "go on to this roster, unless yours is past the version `after`", and nothing in it needs a shard to be closed. Release 0.3.0 gives it the same verdict, so no format and no level is involved, and the fix is one line of the mover.
Its name is now too narrow, but is part of the stored format's description. A shard that is behind, as a new one is, still votes yes. That is safe, because some shard of the rival's transaction takes part, and is not behind.

Leaving and removal stay `Resize`. They raise the version by exactly one, so for them "any lower version" and "not past my predecessor" are the same test.

In mid-upgrade, a leader of 0.3.0 would still propose the old control. So `add-shard` gives an addition of several shards only to an upgraded leader, and fails if there is none. An old `skein` program that asks an old leader keeps the bug.

## The audit

| Change | What decides it | Found |
| --- | --- | --- |
| Addition | Was any lower version | The bug. It could undo an addition, a leaving, an eviction and a removal. Each has a directed test. |
| Leaving, removal | One step from the predecessor | Sound |
| Eviction | Names its predecessor. Two evictions share every shard that has slots. | Sound |
| `AdoptRoster`, gossip, `with_roster` | Higher version | Sound, since they only spread decided rosters |
| Moves | Each step names the move's id, and `Begin` needs both shards idle | Sound |
| `Adopt`, hints of owners | Higher epoch | Sound, since a slot's flips form one sequence |
| Claims to replace a server | Exactly the next version, and then a higher generation | Sound. A test now races two claims. |
| A successor's generation | Higher wins | Only after its claim has committed. `--force` is an operator's statement. |
| Stages of a restore | Each names the stage before | Sound |
| Levels | Higher wins | Sound. A level has no content that a higher one could undo, and no node is bound beyond what it reads. |
| Users | A file, changed under a lock | No number is compared. Of two copies of the folder, the one that is handed out last wins whole, and the status shows nodes that differ. |
| Revoked certificates | The later time for each identity | Sound. A later time revokes more, never less. |

The last five rows were only read, not run against rivals.

## The simulator

Its operators used to follow one script, in which rivals added one shard each. Now 150 seeds give random leaders orders of all kinds within a few message delays of each other: additions of one to three shards, leavings, removals, evictions
of live shards, and moves, beside pauses, held links and transfers of leadership. The checker ignores versions, which were what had gone wrong. Of any two decided rosters, exactly one must keep all that the other has.
