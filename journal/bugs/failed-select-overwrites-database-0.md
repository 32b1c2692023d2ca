# Commands after a failed `SELECT` changed database 0

Status: fixed.

## How it showed

A pipeline of `SELECT 1` and `SET wallet 0`, as a Redis append-only file has, overwrote the wallet of database 0. So did a script that caught the error with `redis.pcall`.

## Cause

`SELECT` kept no state. A pipeline is sent before its first error is read.

## Fix

A connection and a script each remember whether their last `SELECT` named database 0, whatever else it failed for: a bad number, a wrong arity, or a missing login. If not, commands get an error. These are exempt:

- `SELECT`, `RESET` and `QUIT`, and `AUTH` and `HELLO`, without which `SELECT 0` may be impossible.
- `MULTI`, `DISCARD` and `ASYNC`. Were `MULTI` refused, the rest of its block would run as single commands after a `SELECT 0` in it. The block is aborted instead.
- `ECHO`, for whose reply `redis-cli --pipe` waits.

`PING` gets the error, so that a pool's health check drops the connection. A `SELECT` in a block outlasts it even if it is aborted, but `DISCARD` undoes it.
`COPY … DB 1`, `MOVE` and `SWAPDB` fail by themselves, and select nothing.

## Test

The transcript `select`, in `crates/commands/tests/transcripts`.
