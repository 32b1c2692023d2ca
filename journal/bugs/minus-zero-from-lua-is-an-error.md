# The tutorial's script could not sell a free ticket

Status: fixed. Found by a model that used the cluster as an application would.

## How it showed

`redis.call('ADD', wallet, -fare)` failed if the fare was 0.

## Cause

A number was passed to a command as `%.17g` prints it, as in Redis 7.0. That gives `-0`, and `1e+17` for a large whole number, and neither is an integer to a command.

## Fix

A whole number up to 2^62 is passed as an integer, as Redis 8.8 does.

Redis 8.8 also shortens fractions, and passes `0.1` where 7.0 passes `0.10000000000000001`. That was not copied: every command takes both, and it would change the strings that existing scripts store.

## Test

`a_whole_number_is_passed_to_a_command_as_an_integer` in `skein-lua`.
