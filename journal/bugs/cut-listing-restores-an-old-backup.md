# A listing that was cut short restored an old backup

Status: fixed. Found by a model that read `object_store`'s source, and shown on a mock.

## How it showed

A store without `ListObjectsV2` ends a long listing with `IsTruncated` and no token. Five backups, `verify-backup` and `restore` all succeeded, and the restore had the third. With real pages that takes over 1,000 runs in a place.

## Cause

The library never reads `IsTruncated`. And only listings told which runs there are, which head of a run is its last, and which bases are outdated.

## Fix

Each of the three is now found by name. An index names the finished runs, a run's heads are probed upwards from any known one, and the notes of outdated bases are asked for one by one. Listings still add to the index, because a late upload can set it back.
A listing that admits to being cut is refused as well, for the sake of places without an index.

| Way | Objection |
| --- | --- |
| Only refuse a truncated listing | It helps only if the store says so. |
| Empty notes that count the finished runs | No late upload undoes them. But they only detect a short listing, and deleting an old note would stop every restore. |
| A numbered series of indexes | Two runs can still take one number, and old indexes must be pruned, which leaves gaps. |
| Conditional writes | The stores that cut listings are the ones that lack them. |

What is left needs two faults at once: an index that is set back or deleted, and a listing that silently lacks the same run. Pruning also lists a run's objects, to delete them and to tell whether an unfinished one is dead.
A short list there leaves garbage, or makes a backup that is under way fail with an error.

## Cost

A backup makes about seven more requests, and reading a place one more for each run. A backup that is deleted by hand now counts as lost until it is pruned.

## Test

`nothing_rests_on_a_listing_being_whole`, `an_index_that_arrives_late_hides_no_backup` and `a_listing_that_is_cut_and_cannot_be_continued_is_refused` in `skein-backup`.
