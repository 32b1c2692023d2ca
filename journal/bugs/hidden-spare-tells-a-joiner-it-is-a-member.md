# A withdrawn spare told a joining node that it was a member

Status: fixed. Found by a model testing the fixes to healing, and no release had it.

## How it showed

A node started with `--join` through a spare whose claim was withdrawn. It announced that spare, and the sound server ended for good.

## Cause

A spare's node hides until its claim is confirmed, but still gave out its config.

## Fix

It gives none while it hides.

## Test

`a_spare_that_has_accepted_takes_no_place_once_its_claim_is_cancelled`.
