# A withdrawn spare could take no other place

Status: fixed. Suspected by a model reading the code.

## How it showed

A spare accepted, its claim was withdrawn, and its `spare-PORT.id` was deleted. It then refused every other place, since its address was used twice.

## Cause

Its host's `cluster.toml` still listed the withdrawn node.

## Fix

A node that installs a config drops other servers at its own addresses.

## Test

`rolling::spares::a_withdrawn_spare_that_is_reset_can_take_another_place`.

## Cost

None.
