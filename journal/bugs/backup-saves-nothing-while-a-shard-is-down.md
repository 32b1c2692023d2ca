# A following backup saved nothing while one shard was down

Status: fixed. Found by models testing backups. The manual of 0.4.0 stated it as a limit.

## How it showed

One of two shards was killed, and the other acknowledged writes for 15 s more. A restore had none of them.

## Cause

The archive was one merged order of all shards, which waits for the slowest. A transaction in doubt held it up in the same way.

## Fix

The backup saves [a tail](../tails.md) while its chain stands still. A restore keeps what it can prove to be independent, and reports the rest.

Before each save the backup asked one shard about restores. If that was the silent one, it read nothing for 4 s. It now turns to a further shard every 200 ms.

## Cost

A few bytes and hashes for each recorded change, from level 5. During an outage the healthy shards are read twice.

## Test

`backup::outages` on real processes, and `replay::sieve_tests`, `tail` and `merge::ahead` in the crates.
