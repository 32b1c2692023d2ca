# `RANDOMKEY` never drew most keys of a hash tag

Status: fixed. The manual said only that it was not uniform, and a model measured it.

## How it showed

Of 20,000 keys with one tag, 1,500 draws gave 808 different ones, where about 1,445 were due. Of ten plain keys, one came 104 times in 500 and another 12.

## Cause

It drew from the first batch after a random cursor. That nearly always began before the tag's slot, and so held its first thousand keys. In a small database it ended with the shard.

## Fix

It draws among the next 64 keys, across shards and round to the beginning. If it draws from a slot that it has not read to its end, it draws again from a random cursor there,
and then likewise within the key's family. The same 1,500 draws now give 1,450 keys. The first attempt lacked the last step and gave 790, since the store sorts a slot by family and its test's stand-in did not.

That is exact for up to 64 keys. A key of a crowded slot stays less likely than a lone one, since weighing slots would take a count of all keys for each call. Redis's own draw is not exact either.

## Tests

Two in `crates/commands/src/random_key.rs`.

## Cost

With under 64 keys it visits every shard. A crowded slot takes up to four more walks.
