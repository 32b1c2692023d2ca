# Taking the planted bugs out of the rules

Status: current.

## The problem

Each of 116 rules had a bug that tests could switch on, written into the rule itself: `tail <= self.log.tail() || planted(Bug::IgnorePromisedLogs)`. They are what shows that the simulator can
fail. But a reader who held `recovery.rs` against its proof had to read past ten of them, and several variables and closures existed only to carry one.

## Options

| Option | Verdict |
| --- | --- |
| cargo-mutants | It flips operators and empties functions. Many of our bugs are neither ("tell the refusal before a majority holds it"), and it builds once for each. |
| A patch file for each bug | 116 builds of the protocol and the simulator. One takes 33 s on 8 cores. Patches also break with any change to the lines around them. |
| Attributes or a macro in the source | The clutter stays. |
| **Snippets in a catalogue, applied to a copy as run-time switches** | Chosen. One build, and nothing in the product. |

Only the last was built: [`testing/mutants`](../testing/mutants). An entry names a snippet and its replacement, and the tool writes `if is_mutant(..) { replacement } else { snippet }`, so entries may nest.
Snippets are compared as tokens, so formatting and comments cannot break them. Checking that each matches exactly once takes 10 ms, and is part of `cargo test`.

The copy shares the target folder, so no dependency is compiled twice. Its crates get another version number. Cargo names artifacts by their paths within the workspace, and could otherwise link a mutated crate into the real tests.

## Are they the same bugs?

51 of them were caught by random seeds. **Each of those is first caught by the same seed, with the same invariant, as before the move.** The other 65 fail the same directed tests and transcripts.

One thing is stricter: a directed test now counts only if it also passes in the same build with the switch off, as a seed always had to. One is looser: a panic in a directed test now counts as catching the bug.

## What it showed

- `RefusalsOverfillLog` was first caught by seed 28,318 of the 50,000 that are tried, and `IgnorePromisedClocks` by seed 9,711. The first would have been lost by about one reshuffle in six, if that seed is typical.
  Both now have directed tests. The latest of the rest was seed 3,137.
- A reshuffle soon moved `ThrottledReadSkipsWriters` from seed 370 to seed 25,222, so it has a directed test too. And it gave `FlushIsNotWaitedFor` a seed in which the leader loops forever within one turn,
  which hung the run. A seed that takes a minute now counts as failed, and that mutant is caught by a transcript.
- Our first test for `IgnorePromisedClocks` passed with the bug. With that delegate, the round that carried the proposal also carried the final clock.

## The price

- The compiler no longer sees a mutant in an ordinary build. A replacement that names a renamed variable, or a renamed test, fails only in the full run.
- `cargo test` no longer catches the bugs; `.ci/run` does.

No other test hook sits in a rule. `cx.trace(..)` reports events to the checkers and to the log, and `cx.mark(..)` feeds metrics; neither changes a decision.
