# A crowd of scripts that count subscribers is refused until the upgrade is finalized

Status: open below level 3. Found by a model testing the fixes to sessions. 0.2.0 does not have it.

## How it showed

500 clients ran one script that returns its `PUBLISH`, and 86% of the calls were refused.

## Cause

A leader can [give the right count](contended-script-counts-no-subscribers.md) only if it comes with the script, which needs level 3. Below that, such scripts [wait in line](long-line-of-scripts-is-refused.md).

## Fix

None below level 3. The refusals replace the false counts of 0.2.0.

## Test

`testing/known-bugs/counting-scripts-are-refused-before-finalizing.py`, which is expected to fail.
