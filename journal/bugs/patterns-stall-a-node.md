# Many patterns and a burst of messages stalled a node's clients

Status: fixed.

## How it showed

In a model review, on real processes. Five clients subscribed to 1,000 patterns each, and 100,000 small messages that matched none were published at another node. A `PING` at the subscribers' node got no answer in 20 s.

## Cause

Each pattern was compiled anew for each message. And a turn counted only the bytes of messages, so it could match thousands of them.

## Fix

A pattern is compiled once. Matching counts against the turn, both when a message is passed on and when a `PUBLISH` outside a script counts its receivers. The slowest `PING` then took 34 ms, in a debug build.

Every message is still tried against every pattern. A frontend that falls 32 MiB behind disconnects its subscribers.

## Test

`matching_messages_against_many_patterns_is_spread_over_turns` in `crates/server/src/frontend/tests.rs`.

## Cost

8 KiB for each pattern, which counts as its client's memory.

## Attempts that failed

None.
