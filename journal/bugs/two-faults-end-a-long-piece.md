# Two brief faults a minute apart ended a backup

Status: fixed. Suspected by a model reading the code.

## How it showed

A backup copied one large slot. The replica that it read was killed, and over a minute later so was the next. The backup gave up, although the shard had served throughout.

## Cause

Its minute of patience ran from a piece's first failure, and a piece has whole slots.

## Fix

An attempt that has copied rows renews the patience, up to ten times for a piece.

## Test

`nodes::faults_that_are_far_apart_do_not_pass_for_one_that_lasts`.

## Cost

A fault that ends every attempt is reported ten attempts later.
