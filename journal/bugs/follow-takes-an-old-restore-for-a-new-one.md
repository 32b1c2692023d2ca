# A following backup took an old restore for a new one, and stopped saving

Status: fixed. Found by a model testing the fixes to backups, and no release had it.

## How it showed

A backup began while the only founding shard of a restored cluster was down and had no slots. After that shard was back, it saved nothing more, and said nothing.

## Cause

An added shard knows of no restore. Once a founder told of one, the backup waited for the changes to tell of it too, which they never would.

## Fix

News of a finished restore starts a new base.

## Test

`backup::following::late_news_of_an_old_restore_does_not_end_the_saving`.
