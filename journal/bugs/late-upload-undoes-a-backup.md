# A late upload undoes a finished backup

Status: fixed.

## How it shows

A proxy held the first upload of a run's head until the backup had repeated it and finished. A restore then succeeded with the previous backup's data. A model testing backups found it.

## Cause

Heads and the label were overwritten, and a request that has timed out can still arrive. Of two writes to one name, [S3 keeps the later](http://docs.amazonwebservices.com/AmazonS3/2006-03-01/ConsistencyModel.html). Reading the code showed three more such assumptions.

- A failed run deleted itself, although its head might have arrived and been added to.
- Rows that arrived after their run's deletion looked like a backup that had lost its head, and stopped every restore of the latest.
- A chain counted as pruned only while its base was absent.

## Fix

In version 2 of the format no name is written with other contents. Heads are numbered, and `finished/RUN-N` and `pruned/RUN` replace the label's field and the absent base. A run deletes itself only if it has sent no head.
Conditional writes were not chosen, since a folder has none. Pruning still needs [reads and listings that show every earlier write](https://disaster-recovery.workshop.aws/en/services/storage/s3.html), which S3 gives.

Version 1 is still read and extended, and an emptied head of its last finished run is now an error. The first new backup rewrites the label in version 2, because 0.2.0 would prune the new runs as abandoned.

The tests are `no_upload_that_arrives_again_takes_back_a_backup` and `the_late_head_of_a_run_that_was_pruned_as_abandoned_counts_for_nothing`. The first caught my first design, which had no `pruned/RUN`.

A following backup sends one more request for each save, and keeps its last 256 heads. Keeping only one would race with readers. If one that was killed also loses its last head, the place restores the save before, and says so only by its moment.

S3 answers [a stalled upload with a 400](https://github.com/aws/aws-sdk-php/issues/885), which `object_store` took as final. It is now repeated: see `an_upload_for_which_the_store_has_waited_too_long_is_repeated`. Listings of several pages were not tried.
