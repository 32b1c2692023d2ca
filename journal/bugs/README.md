# The bugs

One file for each bug: how it showed, its cause, the fix, its test, what the fix cost, and the attempts that failed. They are listed by harm, worst first.
Each file's status line says whether the bug is fixed, and [the known issues](../../docs/known-issues.md) list those that are open.

## Acknowledged writes were lost or undone

- [A flush or a move during an outage makes a restore omit unrelated writes](flush-in-an-outage-ends-a-shards-tail.md)
- [After a forced recovery, a new leader drops a held part](new-leader-drops-a-held-part.md)
- [A `RENAME` that meets an upgrade drops its fields' TTLs](rename-across-a-level-drops-fields-ttls.md)
- [A prune deletes the base of a backup that it cannot read just then](prune-deletes-the-base-of-an-unreadable-run.md)
- [An import overlooks the deadlines of fields](import-overlooks-fields-deadlines.md)
- [An import by a restricted user leaves out a database](import-omits-a-restricted-users-database.md)
- [A failover left half of an acknowledged sale](failover-skips-half-a-sale.md)
- [A batch of an interrupted import lands after the next import](dead-imports-batch-lands-late.md)
- [A following backup saved nothing while one shard was down](backup-saves-nothing-while-a-shard-is-down.md)
- [Two operators could make two shards of one number](rival-additions-both-commit.md)
- [The Rust client moved to another cluster](rust-client-moves-to-another-cluster.md)
- [The planned replacement of a live server lost popped elements](replaced-server-loses-popped-elements.md)
- [`skein import --dir A` wrote into cluster B, which ran at A's ports](import-writes-into-another-cluster.md)
- [An import could copy a snapshot from before it began](import-gets-an-earlier-snapshot.md)
- [An import from a Redis Cluster copied a master that had been failed over](import-copies-a-deposed-master.md)
- [Forcing a move's source made both shards delete the moved slots](forced-source-empties-the-targets-slots.md)
- [A deposed leader could undo half of a commit](deposed-leader-undoes-half-a-commit.md)
- [Sidekiq and Celery lose jobs while only some of their keys' shards are down](another-shards-outage-loses-jobs.md)
- [Until the upgrade was finalized, a consumer that had closed took a later entry](closed-consumer-takes-before-finalizing.md)
- [Dramatiq never runs the jobs of a worker that has died](dramatiq-never-recovers-a-dead-workers-jobs.md)
- [An export that was cut to nothing looked like an empty cluster's](empty-export-looks-whole.md)
- [A following backup offered moments that it lacked, while a transaction was in doubt](follow-claims-a-moment-behind-a-transaction-in-doubt.md)
- [A following backup lost four seconds if an upload took 0.2 s](follow-falls-behind-a-distant-store.md)
- [A following backup went on in a place that had lost its label](follow-fills-an-emptied-place-in-vain.md)
- [A forced shard took another's empty disks as proof that no slot had moved](forced-shard-overlooks-lost-disks.md)
- [After a whole shard went back with its clock, its nodes used old transaction ids](ids-repeat-after-a-rollback.md)
- [After a rollback, a restore took the backup of the abandoned history](restore-picks-an-abandoned-history.md)
- [`restore --until` ended lifetimes early by the length of an outage](until-shortens-lifetimes-after-a-reboot.md)
- [`restore --until` lacked seconds of writes after an outage, or long after a wrong clock](until-stops-at-a-later-dated-transaction.md)
- [The tools of 0.4.0 dropped Unix deadlines from exports and restores](old-tools-drop-unix-deadlines.md)
- [A key that `KEYS` had left out returns when the clocks go back](unlisted-key-returns-when-clocks-go-back.md)
- [A wall clock that was wrong for a second took live keys from an export, or from later restores](wrong-clock-drops-keys-from-copies.md)
- [A suspended machine's wrong clock ended lifetimes and tokens early](suspended-machine-ends-lifetimes-early.md)
- [A lifetime runs before its transaction takes effect](lifetime-runs-before-its-turn.md)
- [An abandoned folder's snapshot replaced a damaged store](abandoned-snapshot-replaces-a-damaged-store.md)
- [A backup lacks a removed shard's slots, and verifies](backup-lacks-a-removed-shards-slots.md)
- [A worker that had closed took a job that was pushed afterwards](closed-waiter-takes-a-later-job.md)
- [An export that was cut between two lines was imported as if it were whole](cut-export-looks-whole.md)
- [An import copied a Redis replica that had lost its master](import-copies-a-stale-replica.md)
- [After a restore, `OUTCOME` said `ABORTED` for acknowledged bookings](restore-denies-acknowledged-bookings.md)
- [A listing that was cut short restored an old backup](cut-listing-restores-an-old-backup.md)
- [An import dropped or refused jobs that `XNACK` had released](import-mishandles-released-jobs.md)
- [A large saved answer makes a backup unrestorable](large-saved-answer-stops-a-restore.md)
- [A late upload undoes a finished backup](late-upload-undoes-a-backup.md)
- [A write from a far site landed 2.35 s after its client had closed](write-from-a-far-site-lands-late.md)
- [A small write got the time that its neighbours' bytes needed](shared-turn-lets-a-small-write-land-late.md)
- [Between far sites, an inherited write overwrote one that was sent over 2 s later](inherited-write-lands-late-across-sites.md)
- [Word that a part was arriving kept an abandoned write alive](slow-links-let-an-abandoned-write-land-late.md)
- [A script in its turn took a key of an overdue write](script-takes-a-key-of-an-overdue-write.md)
- [A write without a token landed late under the default settings](late-write-lands-by-default.md)
- [A feed, a following backup and an idle Rust client lost a cluster whose servers were all replaced](readers-lose-replaced-servers.md)
- [A restore ends lifetimes that a reboot has lengthened](restore-ends-lifetimes-early-after-a-reboot.md)
- [A copy from a stop that was cut short got the seal of the next stop](unused-ticket-lets-an-old-copy-resume.md)
- [A seal that was restored in place with its disk lost a write](seal-written-back-with-its-disk.md)
- [A script whose first call is too expensive is acknowledged, and writes nothing](costly-first-call-is-acknowledged-unapplied.md)
- [A chosen value collides in the hash that certifies a script's read, and an acknowledged write is lost](script-digest-collision-loses-write.md)
- [A node that comes back commits a write that its client has abandoned, over later ones](abandoned-write-overwrites-later-ones.md)
- [An abandoned write overwrote later ones if its client's close waited behind it](close-waits-behind-abandoned-writes.md)
- [A write without a token can land late if the network loses its client's close](lost-close-lets-a-write-land-late.md)
- [A write landed late if its client closed only the TLS session](tls-close-lets-a-write-land-late.md)
- [A write without a token that is delayed on its way to the leader overwrites later ones](delayed-write-overwrites-later-ones.md)
- [A write of several shards overwrote one that was sent 5 s after its connection had closed](inherited-write-overwrites-later-ones.md)
- [A write without a token landed late, because a block in its pipeline had one](token-of-one-block-excuses-its-pipeline.md)
- [A write without a token landed late after a shard had seemed distant](pause-taken-for-distance-lets-a-write-land-late.md)
- [A write that a leader kept across a fence lost its time limit, and overwrote a later one](fence-lifts-a-writes-time-limit.md)
- [A token took another block for a resend](token-takes-another-block-for-a-resend.md)
- [A token takes a script for another with the same SHA-1](token-takes-a-script-for-its-sha1-twin.md)
- [Zeros at the end of the log were taken for a torn write](zeroed-log-tail-loses-commit.md)
- [A log segment that had grown could lose its end unnoticed](grown-log-segment-cut-short.md)
- [A power cut just after a restore lost the writes since](power-cut-after-restore-loses-writes.md)
- [After a failed sync, a start counted log blocks that were not on the disk](failed-sync-leaves-frames-in-the-cache.md)
- [A restart served from a restored file whose sync had failed](restart-serves-from-a-file-whose-sync-failed.md)
- [A clone that started beside an excluded replica was forgotten with one old disk](clone-beside-excluded-then-old-disk.md)
- [A successor that started beside an excluded replica was forgotten with one lost disk](replace-beside-excluded-then-lost-disk.md)
- [A replaced server vouched for an exclusion that had ended](replace-beside-excluded-then-old-disk.md)
- [A true confirmation let a replaced server and an excluded replica serve without a write](confirm-loses-write-after-replace-beside-excluded.md)
- [After a confirmation had readmitted a replica, one lost disk lost a write](confirm-then-one-lost-disk.md)
- [A true confirmation still counted after a clone had run](confirm-then-clone-loses-write.md)
- [A confirmation rested on a peer that no longer knew of the process](confirmation-rests-on-a-lost-witness.md)
- [A process that had not finished an unsafe recovery lost a later write](unsafe-recovery-then-twin-loses-write.md)
- [An unfinished unsafe recovery overlooked the disk that knew of a twin](unsafe-recovery-overlooks-a-later-disk.md)
- [An unsafe recovery kept less than it said](unsafe-recovery-keeps-less-than-it-says.md)
- [Interrupted bootstraps initialized two folders of one node](bootstraps-initialize-two-folders.md)
- [After two bootstraps have both begun, a third can start a live shard again](two-bootstraps-that-have-both-begun.md)
- [A peer whose disk hung forgot a successor that it had answered](confirm-loses-write-after-hung-disk.md)
- [A volume that was mounted late passed for a sound disk after a true confirmation](late-mounted-volume-loses-write.md)
- [At tolerance 0, a volume that was mounted late lost a write unasked](late-mounted-volume-at-tolerance-0.md)
- [Two disks that were old in turn let a replica of five repeat a fence](old-disks-in-turn-repeat-a-fence.md)
- [A node that ran twice took a lower fence than its twin](twin-recovers-during-the-first-round.md)
- [A disk that was known to be old counted towards a majority beside an empty one](known-old-disk-beside-empty-disk.md)
- [An old disk beside an empty one lost a write](old-disk-beside-empty-disk.md)
- [`skein replace` shut out the last copy of a write beside an old disk that nobody had noticed](replace-beside-unnoticed-old-disk.md)
- [`skein replace` shut out the last copy of a write if its server ran without its volume](replace-shuts-out-unmounted-volume.md)
- [A replica on an old disk reported that it had recovered before it had saved what it copied](recovered-before-it-is-saved.md)
- [A successor forgot that a peer had been started twice](handover-forgets-peers-twin.md)
- [With the default settings, five replicas lost a commit to two old disks](five-replicas-lose-a-commit-to-two-old-disks.md)
- [After `bootstrap --lost-shard`, a write could be acknowledged although only the leader had saved it](lost-shard-reused-ballot-acks-unsaved-write.md)
- [One folder from before a restore undid every write since](abandoned-folder-undoes-writes-after-restore.md)
- [A replica that had just copied its log let a folder from before a restore undo it](copied-log-forgets-its-commits.md)
- [A folder from before a restore supplied the patch for a damaged table](abandoned-folder-repairs-tables.md)
- [A replica that lagged behind a restore installed the snapshot of an abandoned folder](lagging-replica-installs-abandoned-snapshot.md)
- [A copy of the operator's folder started a cluster a second time](old-marker-bootstraps-empty-disks-again.md)
- [A sound shard lost a move's rows or writes if it missed the forced shard's news](forced-shards-news-of-a-flip-is-lost.md)
- [`skip:` can reject an acknowledged commit on all its shards](skip-rejects-an-acknowledged-commit.md)

## Files were destroyed

- [A power cut took back what the tools had written](operators-files-are-not-synced.md)
- [A node deleted or overwrote single files that were moved into its folder](moved-in-files-are-deleted.md)
- [`skein remove-shard` dropped the only whole change log](removed-shard-loses-its-changes.md)
- [The replica with the last copy of a commit panicked, and then overwrote it](old-disks-panic-and-erase-last-copy.md)
- [A rebuild deleted the last copy of commits that the shard had lost](rebuild-deletes-last-copy-of-a-commit.md)
- [A rebuild deleted the only copy of a shard's earlier data](rebuild-deletes-copy-of-other-origin.md)
- [A running node overwrote a log and a store that were moved into its folder](real-files-moved-under-running-node-are-overwritten.md)
- [A stopped node deleted a log and a store that were moved into its folder](old-marker-discards-moved-in-files.md)
- [A node deleted other people's files in a folder that it took for an empty one](wrong-data-folder-loses-its-draft.md)
- [A node overwrote the log of a backup that was made with hard links](hard-linked-backup-is-overwritten.md)
- [A node that restarted by itself could write or delete files outside its folder](restarting-node-writes-outside-its-folder.md)
- [Version 0.1.0 quarantined every folder that this version had written to](first-release-quarantines-an-upgraded-folder.md)

## A write ran twice, out of order or without its guard

- [A block with a token and a `SELECT` ran twice](token-in-a-block-that-selects.md)
- [A pipelined write got `REFUSED`, and was applied](refused-pipelined-write-is-applied.md)
- [A script that raised an error committed after two reroutings](failed-script-commits-after-rerouting.md)
- [A library ran a pipeline four times because one of its commands was refused](refused-pipeline-runs-four-times.md)
- [A library resent refused writes after later ones](refused-writes-are-resent-out-of-order.md)
- [A node hangs up on a write without a token, so the library sends it again](hang-up-makes-clients-charge-twice.md)
- [A node that stops resets its connections, which destroys replies to writes that it has applied](stopping-node-resets-its-last-replies.md)
- [A resend ran again once its token had been forgotten](resend-runs-twice-after-an-outage.md)
- [One replica with a stale keep_tokens made its shard forget tokens early](one-stale-config-drops-tokens.md)
- [A library resent a refused block without its WATCH](library-resends-exec-without-its-watch.md)
- [The resend of a refused block ran without its WATCH](tryagain-drops-watch.md)
- [The resend of a block after NOSCRIPT ran without its WATCH](noscript-drops-watch.md)
- [The rest of a replayed block ran without its ONCE and REQUIRE](rest-of-a-block-runs-without-its-guards.md)
- [A watch missed a flush from before its key's shard was added](watch-misses-a-flush-before-an-added-shard.md)
- [`WATCH` missed a key that was created and deleted again](watch-misses-a-key-that-came-and-went.md)
- [A `WATCH` on a lost write could pass for another write after an unsafe recovery](watch-passes-after-an-unsafe-recovery.md)
- [A long `WATCH` could miss a key that came and went after an unsafe recovery](long-watch-passes-after-a-restore.md)
- [A script runs in place of another with the same SHA-1](script-runs-in-place-of-another.md)
- [A steady leader could miss a follower's longer keep_tokens](steady-leader-misses-a-longer-keep-tokens.md)
- [A deposed leader delivered a transaction without its date, and voted on the wrong writes](deposed-leader-delivers-without-date.md)

## Wrong answers

- [`RESTORE` with a passed deadline announces a deletion](restore-of-an-ended-key-announces-a-deletion.md)
- [A set that is made anew in a batch gets false `del` events](del-events-follow-another-seed.md)
- [A script could be answered from records of two moments](withdrawal-leaves-records-of-two-moments.md)
- [A subscriber misses keyspace events, and stays connected](subscriber-silently-misses-key-events.md)
- [A subscriber misses all keyspace events of some shards](subscriber-misses-all-events-of-some-shards.md)
- [A `SET` with a passed deadline failed the watches of a missing key](set-with-a-passed-deadline-failed-a-watch.md)
- [A pipelined script was refused, and applied all the same](refused-pipelined-script-was-applied.md)
- [`PUBLISH` counts no subscriber just after level 4 is activated](publish-counts-nobody-after-finalize.md)
- [A key that is overwritten just after its end has no expiry](overwritten-key-has-no-expiry.md)
- [The feed does not name the last fields of a hash](last-hold-ends-without-its-seat.md)
- [A field outlives its Unix deadline after a power cut](field-outlives-its-deadline-after-a-power-cut.md)
- [Key outlives its deadline after a power cut](key-outlives-its-deadline-after-a-power-cut.md)
- [`EXEC` tested its condition in the database that its block had selected](exec-tested-its-condition-in-another-database.md)
- [A preempted event loop could show a key after its end](preempted-turn-serves-at-an-old-time.md)
- [Fields that ended close together were seen for up to 100 ms more](crowded-fields-end-late.md)
- [A reader of 0.3.0 took the writes of database 1 for those of database 0](old-reader-mixes-the-databases.md)
- [A `FLUSHALL` during the upgrade to level 4 could spare databases 1 to 15](flushall-across-finalize.md)
- [A script of over 16,381 calls named the wrong call](long-script-names-the-wrong-call.md)
- [A stopping node gave a wrong reply to the command behind a blocking pop](stop-gives-a-wrong-reply-behind-a-pop.md)
- [`RANDOMKEY` never drew most keys of a hash tag](randomkey-never-draws-most-keys-of-a-tag.md)
- [A feed's copy in Redis lacks the deleted entries that `XGROUP RESTORE` makes pending in a large stream](redis-copy-lacks-deleted-pending-entries.md)
- [An added shard opens a deployment that awaits its restore](added-shard-opens-an-awaiting-deployment.md)
- [A following backup took an old restore for a new one, and stopped saving](follow-takes-an-old-restore-for-a-new-one.md)
- [A half-restored cluster is backed up and exported](half-restored-cluster-is-exported.md)
- [A crowd of scripts that count the subscribers of changing channels is refused](scripts-with-changing-channels-are-refused.md)
- [A silent leader stalled a following backup for 2 s](silent-leader-stalls-a-following-backup.md)
- [An import by TLS refused a replica that replicates without TLS](tls-import-refuses-a-current-replica.md)
- [A half-closed client gets no reply to a blocking pop](half-closed-pop-gets-no-reply.md)
- [A backup or an export is dated after its cut](backup-claims-a-later-moment.md)
- [A blocked `XREAD` misses an entry that is trimmed at once](blocked-xread-misses-a-trimmed-entry.md)
- [A blocked `XREAD … $` skipped entries after an outage](blocked-xread-skips-entries.md)
- [`CLIENT KILL` and `CLIENT UNBLOCK` hit a bystander on another node](client-ids-repeat-across-nodes.md)
- [A cluster-mode scan can repeat keys](cluster-mode-scan-repeats-keys.md)
- [Commands used the connection's and the node's state before their turn](commands-use-state-before-their-turn.md)
- [A committed block said `REFUSED`](committed-block-says-refused.md)
- [A contended script's `PUBLISH` counted no subscribers](contended-script-counts-no-subscribers.md)
- [A transaction's cursor misses the rollback of another shard](cursor-misses-another-shards-rollback.md)
- [Finalizing an upgrade scrambled a saved answer](finalize-scrambles-a-saved-answer.md)
- [A shard that was forced to start served slots that it had given away](forced-shard-serves-slots-that-it-gave-away.md)
- [Unused founders with their former config started beside a forced shard](former-config-revives-unused-founders.md)
- [A group's lag counted trimmed entries](group-lag-counts-trimmed-entries.md)
- [A stalled backup named a pruned run as the latest](label-names-a-pruned-run.md)
- [Pruning deletes the base of a stalled backup](pruning-deletes-a-stalled-backups-base.md)
- [Pruning hollows out an unfinished backup](pruning-hollows-out-an-unfinished-backup.md)
- [`PUBLISH` and `PUBSUB` counted only one node's subscribers](publish-counts-only-one-nodes-subscribers.md)
- [`OUTCOME` said `COMMITTED` for a booking that the railway example had declined](railway-commits-its-declines.md)
- [A page of `SCAN` could hold more keys than one `MGET` may name](scan-page-outgrows-a-transaction.md)
- [The tutorial's script could not sell a free ticket](minus-zero-from-lua-is-an-error.md)
- [A move gave the first command of a pipeline the error of another](rerouted-pipeline-gets-anothers-error.md)
- [The cluster that a restore makes serves as an empty one at first](restored-cluster-serves-empty-at-first.md)
- [A saved rejection can name a neighbouring command](saved-rejection-names-a-neighbour.md)
- [`SORT` differed from Redis in ties and long elements](sort-differs-from-redis.md)
- [A token expired early after a slow commit](token-expires-early-after-a-slow-commit.md)
- [`restore --until` has a write that was sent a millisecond later](until-has-a-later-write.md)
- [A waiter got `WRONGTYPE` for a key that had not woken it](waiter-fails-for-another-keys-type.md)
- [After all folders were rolled back, a backup or a feed mixed the two histories](backup-mixes-two-histories.md)
- [A script could write a key after a later timestamp, so the feed had the two writes reversed](script-takes-a-key-out-of-order.md)
- [The feed showed a key's creation before a script whose `KEYS` had not found it](feed-has-a-key-before-the-script-that-missed-it.md)
- [Unused founders replaced a shard that an operator had forced to start](unused-founders-replace-a-forced-shard.md)
- [A deposed leader that had decided a script could give another transaction a wrong answer](deposed-decider-votes-on-a-lost-write.md)
- [Two bookings in one block overdrew a wallet](basket-overdraws-a-wallet.md)
- [Commands after a failed `SELECT` changed database 0](failed-select-overwrites-database-0.md)
- [Two imports at once mixed their values of a key](two-imports-mix-a-key.md)
- [A copy of `cjson` shared its settings, and other differences from Redis](lua-libraries-differ-from-redis.md)
- [A replaced leader answered a stale read with the help of an excluded replica](replaced-leader-gives-stale-read.md)
- [OUTCOME said ABORTED of a commit whose token had been forgotten](outcome-says-aborted-for-a-commit.md)
- [A block committed after a resend or OUTCOME had said EXPIRED](block-commits-after-expired.md)
- [A block committed after OUTCOME had said ABORTED](absent-node-commits-after-outcome-said-aborted.md)
- [The Rust client said Refused of a transaction that committed](client-says-refused-for-a-commit.md)
- [The Rust client said Rejected of a transaction that committed](client-says-rejected-for-a-commit.md)
- [TIME in a block with ONCE gave each resend another reply](resend-gets-another-time.md)
- [`KEYS`, `DBSIZE` and `RANDOMKEY` showed half of a transaction](keys-and-dbsize-show-half-a-transaction.md)
- [`KEYS` and `DBSIZE` missed a key that a transaction moved at its deadline](keys-misses-a-key-that-moves-at-its-deadline.md)
- [`KEYS` showed a key that an earlier `KEYS` had seen expire](keys-shows-a-key-that-another-keys-saw-expired.md)
- [A clock that NTP was slewing ended lifetimes early](slewed-clock-ends-holds-early.md)
- [A folder from before a restore moved the shard's time, so keys expired early](abandoned-folder-sets-the-time.md)
- [A script that read a key's `PEXPIRETIME` could end its lifetime early](script-that-reads-a-deadline-ends-it-early.md)
- [A pause or a wall clock could end the lifetime of a key that a script had renamed early](pause-ends-a-renamed-hold-early.md)
- [A script that read a key's `PEXPIRETIME` could lengthen its lifetime by `LT`](script-that-reads-a-deadline-extends-it-by-lt.md)
- [A key outlived its deadline if all replicas were down when that passed](key-outlives-its-deadline-after-a-restart.md)
- [A script that only reads sees a key past its deadline](read-only-script-sees-an-expired-key.md)
- [A script sees a time to live that its block did not give](script-sees-ttl-that-never-was.md)
- [A `PTTL` in a transaction of several shards could exceed the lifetime that was given](ttl-exceeds-the-lifetime.md)
- [A `PTTL` in a transaction of several shards could be higher than in one that is ordered before it](ttl-rises-between-overlapping-blocks.md)
- [A block found a key alive after a key with a later deadline had been seen gone](key-is-seen-alive-after-a-later-one-expired.md)
- [A write was acknowledged on a flush that then did not happen](dated-flush-releases-keys-early.md)
- [A script could see more of a lifetime than a read that is ordered before it](script-sees-the-ttl-of-its-run.md)
- [The lifetimes that a block read on two shards counted from two instants](ttls-of-two-shards-count-from-two-instants.md)
- [One answer can show two shards at different times](one-answer-shows-two-times.md)
- [A transaction showed all of a lifetime that it had given, after part of it had passed](given-lifetime-is-shown-whole.md)
- [A script could commit seconds after the `TIME` that it had read](script-commits-with-an-old-time.md)
- [A block that only read several shards was always refused if its script read `TIME`](reading-block-with-time-is-always-refused.md)
- [A slow script with a token was told to get one](slow-script-with-a-token-is-told-to-get-one.md)
- [A lifetime could begin after the time that a later transaction showed](lifetime-begins-after-a-later-time.md)
- [`KEYS` and `DBSIZE` could show two shards at different times](keys-shows-two-times.md)
- [A script over two shards reads an earlier deadline than the one that it sets](script-reads-too-early-a-deadline.md)
- [A script gets "reads too much" for a path that only a guess led it to](script-error-rests-on-a-guess.md)
- [A set that a scan had drained refused ordinary members](drained-set-refuses-ordinary-members.md)
- [Concurrent scripts draw the same random numbers](script-random-numbers-repeat.md)
- [The chances of a script's random draws depend on the node that it is sent to](script-draws-depend-on-the-node.md)
- [Scripts that commit one after another see the same `TIME`](script-time-repeats.md)
- [Random members were biased after a scan had drained a set](random-members-are-biased-after-a-drain.md)
- [A cluster-mode client overlooks a shard that had no slots when it got its map](cluster-client-overlooks-a-refilled-shard.md)
- [Replaying the feed dropped the deleted pending entries of a copied stream](feed-drops-deleted-pending-entries.md)
- [A cluster port with two shares showed keys between them](heir-repeats-keys-between-its-shares.md)
- [A node that has not heard of a removal omits that shard's keys on its cluster port](stale-heir-omits-a-removed-shards-share.md)
- [Feeds and backups overlooked the forced recovery of a shard that got its first slots after their cursor](reader-overlooks-a-forced-target.md)
- [A feed missed the target of a move whose source was rolled back](feed-misses-the-target-of-a-lost-move.md)
- [A running feed passed over the target of a lost move](running-feed-passes-over-a-lost-move.md)
- [After a rollback to copies made after its cursor, a feed showed halves of transactions](feed-shows-halves-after-a-rollback.md)
- [A script's `KEYS` listed all shards at a cluster port](script-keys-ignores-the-cluster-port.md)
- [`restore --until` could restore half a transaction from a backup of 0.2.0](until-halves-a-transaction-of-an-old-backup.md)
- [A `WATCH` can fail although its key has not changed](watch-fails-without-a-change.md)

## Security holes

- [Without `CONFIG_INET_DIAG`, an unlocked node gave every local user all rights](unlocked-node-admits-all-without-inet-diag.md)
- [Subscriptions kept their first user's rights after `AUTH` as another](subscriptions-outlive-their-user.md)
- [A restricted user could learn the names of hidden keys](restricted-user-learns-hidden-names.md)
- [A node with a private address served on its public one too](node-listens-on-every-address.md)
- [A missing space in `users.toml` lifts a restriction](edited-users-file-lifts-a-restriction.md)
- [Some denied admin commands were missing from the audit trail, or shown as allowed](denied-admin-commands-are-not-audited.md)
- [A `users.toml` that is cut short lifts a restriction](cut-users-file-lifts-a-restriction.md)
- [Eight crafted names kept a chosen one out of a set](crafted-names-lock-a-member-out.md)
- [`skein up` gave every user of the machine all rights](any-local-user-gets-in.md)
- [A server that began as a spare kept a valid spare's key](spares-key-outlives-its-server.md)
- [Another local user could leave a node without a seal](another-user-takes-the-folder-of-seals.md)
- [A browser that followed the manual trusted the cluster's authority for every site](browser-trusts-the-authority-for-every-site.md)
- [A cancelled learner's key still counted as a node's](cancelled-learners-key-still-works.md)
- [Clients trusted a replaced certificate for 20 years](clients-trust-a-replaced-certificate.md)
- [A removed user went on reading and writing](removed-user-keeps-its-connection.md)
- [A web page could administer an unlocked cluster on its visitor's machine](web-page-administers-local-cluster.md)
- [A locked cluster started unlocked if its keys were missing](locked-cluster-resumes-unlocked.md)
- [A user who had been removed could still log in](removed-user-still-logs-in.md)
- [Every account on the machine could read a locked node's data](locked-data-readable-by-all.md)
- [All nodes of a host ran as one user](nodes-of-a-host-share-one-user.md)
- [Idle connections that never log in use up a node's open files, and it exits](strangers-use-up-open-files.md)
- [A revoked key could fetch the config, and give one to a new node](revoked-key-exchanges-the-config.md)

## Clients could stop a node or a shard

- [Three ways in which subscribers stall a shard](subscribers-stall-a-shard.md)
- [Small databases use up the open files](small-databases-use-up-the-open-files.md)
- [A script with a flush stopped nodes, or was never answered](script-with-a-flush-stopped-nodes.md)
- [A hot sale with a `PUBLISH` stopped a shard](revised-part-loses-its-count.md)
- [Colliding field names in a hot script stopped a shard](lent-collision-stops-a-shard.md)
- [Key events on many ranges stall a shard](key-events-on-many-ranges-stall-a-shard.md)
- [Frequent `FLUSHDB` stalls a failover](frequent-flushdb-stalls-a-failover.md)
- [Burst of `FLUSHDB` stops a shard](burst-of-flushdb-stops-a-shard.md)
- [Pipelined scripts that required an ended field stopped their node](foreseen-decline-reads-at-time-zero.md)
- [Deleting keys with long names can stop a full shard](deletes-stop-a-full-shard.md)
- [Idle blocked clients used up a leader's memory](blocked-clients-outgrow-the-memory-bound.md)
- [A damaged `RESTORE` payload with a right checksum might abort a node](damaged-payloads-overflow.md)
- [Publishing or listing channels stalled a node, and deposed its leader](pub-sub-stalls-a-node.md)
- [One block with far too many reads keeps a shard without a leader](oversized-block-stalls-every-leader.md)
- [One block that changes a large page many times deposed its leader](changes-to-a-full-page-depose-the-leader.md)
- [A shard with many huge open transactions elected leader after leader](inherited-transactions-depose-every-leader.md)
- [On a slow link, one large write deposed one leader after another](large-write-on-slow-link-deposes-every-leader.md)
- [A burst of large writes left a backlog that never ended](burst-of-large-writes-never-ends.md)
- [After a burst of large reads, every read was refused for as long as the load lasted](burst-of-large-reads-never-ends.md)
- [Replies that were queued for other nodes could outgrow a node's memory](queued-replies-outgrow-memory.md)
- [Clients' buffers take up to 16 times what the memory budget counts](half-sent-commands-outgrow-memory.md)
- [A few large writes could use up the reserve](large-writes-use-up-the-reserve.md)
- [Stale entries of the expiry index could fill the disks](stale-deadlines-fill-disk.md)
- [Clients that time out and reconnect keep an overloaded cluster from answering anybody](reconnecting-clients-never-get-an-answer.md)
- [With total order, goodput collapses under overload, and clients that retry keep it there](total-order-goodput-collapses.md)
- [With total order, goodput still falls when many nodes overload a shard over slow links](total-order-goodput-falls-with-many-nodes.md)
- [Runaway scripts get other clients' short scripts and set commands refused](runaway-scripts-refuse-everybodys-set-commands.md)
- [A `KEYS` that stopped early got other clients' `KEYS` and `DBSIZE` refused](stopped-keys-gets-others-dbsize-refused.md)
- [Writes with large replies used up a small disk's reserve](large-replies-use-up-the-reserve.md)
- [Large replies from other shards could use up a small disk's reserve](other-shards-replies-use-up-the-reserve.md)
- [After a change of leader, large transactions can use up a small disk's reserve](inherited-replies-use-up-the-reserve.md)
- [A stream of large replies could use up a small disk's reserve, and the replica did not heal](checkpoints-of-replies-use-up-the-reserve.md)
- [Many patterns and a burst of messages stalled a node's clients](patterns-stall-a-node.md)

## A shard stopped, or a replica never healed

- [Two bad pages cost the whole store](two-bad-pages-cost-the-whole-store.md)
- [One cut link shuts a site out](one-cut-link-shuts-a-site-out.md)
- [A restore that was aimed at a live cluster closed it](mistaken-restore-closes-a-live-cluster.md)
- [An abandoned restore could close a cluster much later](late-step-of-a-restore-closes-a-cluster.md)
- [Far site can never connect](far-site-can-never-connect.md)
- [A hot sale that wrote to an ended field stopped its shard](revised-write-meets-a-due-field.md)
- [A hash whose due fields cost too much to remove stopped for good](large-removal-of-fields-fails-for-ever.md)
- [The systemd unit could not start a node](unit-cannot-start-its-node.md)
- [A rolling update on Kubernetes could stop a shard](rolling-update-ignores-the-budget.md)
- [A withdrawn spare could take no other place](withdrawn-spare-blocks-its-address.md)
- [A note that could not be read passed for a missing one](unreadable-note-passes-for-none.md)
- [`skein node --join` believed a replica that had missed a withdrawal](join-believes-a-withdrawn-claim.md)
- [Damage in a large store can go unnoticed for hours](damage-goes-unnoticed-for-hours.md)
- [A transaction that panics at each replay stopped its shard for good](panic-at-each-replay.md)
- [A fill that only an overlooked peer has heard of can void a sound disk](overlooked-fill-voids-a-sound-disk.md)
- [One flipped bit in a table of 0.2.0 could still stop a shard](old-tables-lack-parity.md)
- [A withdrawn spare told a joining node that it was a member](hidden-spare-tells-a-joiner-it-is-a-member.md)
- [A spare or healer of 0.2.0 let a withdrawn spare shut out a sound server](old-spare-ignores-a-withdrawal.md)
- [A dead spare's claim blocked its shard, and a cancelled one could still start](dead-spares-claim-blocks-its-shard.md)
- [Five replicas with a hung disk and a slow one can take over 20 s to find a leader](five-replicas-elect-slowly-beside-a-hung-disk.md)
- [The healer left two dead of five alone, took a misspelt zone, and ran on without a cluster](healer-leaves-work-to-an-operator.md)
- [A hung disk could silence its node](hung-disk-silences-its-node.md)
- [A node that joined during a replacement took the claimed successor to be in place](joining-node-announces-anothers-successor.md)
- [A flipped bit or a bad sector stopped a shard if no peer could supply the range](one-bad-sector-stops-a-shard.md)
- [`rebalance` and `remove-shard` could fill a target's disks](plan-fills-a-targets-disk.md)
- [A forced start gives slots back to a removed shard](forced-start-revives-a-removed-shard.md)
- [An added shard whose servers are gone cannot be removed](dead-empty-shard-cannot-be-removed.md)
- [A healer replaced one place again and again, whatever `--per-hour` said](healer-ignores-its-hourly-limit.md)
- [A recovering replica asked for its leader without end](recovering-replica-floods-its-leader.md)
- [`skein replace` accepted a folder that had missed another shard's replacement](replace-accepts-an-outdated-folder.md)
- [`/safe-to-stop` spared a leader whose followers could not reach each other](safe-to-stop-overlooks-a-broken-link.md)
- [A node that was stopped while it recovered could panic](stop-during-recovery-panics.md)
- [A stopping node erased its seal, and its peer never got it](stop-throws-its-seal-away.md)
- [A successor took the ports of a shard that was being added](successor-takes-an-added-shards-ports.md)
- [An idle client lost a shard whose servers had all been replaced](idle-client-loses-a-replaced-shard.md)
- [Promotions from different folders could retire a whole shard](successors-retire-whole-shard.md)
- [A fill that was cut short outdates a disk that has served since](unfinished-fill-outdates-a-sound-disk.md)
- [A folder from before a restore shuts out the servers that its history had replaced](abandoned-folder-spreads-its-replacements.md)
- [A replica that lags behind a restore believes an abandoned folder that its disk is out of date](abandoned-folder-outdates-a-lagging-disk.md)
- [A folder from before a restore made both of its sound peers exit](abandoned-folder-stops-sound-nodes.md)
- [A replica that lags behind a restore believes the epochs of an abandoned folder](abandoned-folder-stops-a-lagging-node.md)
- [A node on a folder from before a restore said "copying the log" for ever](abandoned-folder-never-catches-up.md)
- [An excluded replica could not come back beside a hung disk, even with a confirmation](excluded-replica-waits-for-hung-disk.md)
- [A sound majority with an excluded replica stayed down beside a node that was only cut off](confirm-cannot-readmit-beside-cut-off-node.md)
- [A node restarted itself for a new store beside a peer that could not answer its recovery](node-restarts-itself-beside-a-hung-peer.md)
- [After `bootstrap --lost-shard`, the shard's nodes could not write to healthy shards](lost-shard-nodes-cannot-write-to-healthy-shards.md)
- [A replica that was far behind in applying won an election and stalled its shard](slow-applier-wins-election-and-stalls-shard.md)
- [No link could be opened while name lookups were slow](slow-name-lookups-keep-shard-down.md)
- [A lender stopped after a forced recovery of its decider](lender-stops-after-a-forced-recovery.md)
- [Lookups of a dead host's name kept a sound leader from reading its disk](dead-hosts-name-starves-disk-reads.md)
- [A blocked standard error stopped a shard at its next election](blocked-log-output-stops-shard.md)
- [A wrong wall clock kept a locked node from its peers](clock-at-1970-locks-nodes-out.md)
- [A node that could not open connections stayed mute, and called itself ready](node-that-cannot-dial-stays-mute-and-ready.md)
- [After two healed faults, a leader that other shards could not reach did not give way](complaint-cooldown-leaves-shard-unreachable.md)
- [Two leaders of three that other shards could not reach never gave way](two-unreachable-leaders-never-give-way.md)
- [A cancelled learner could stop every later replacement of its node](cancelled-learner-starves-the-next.md)
- [A replica stayed stuck on a disk full of deleted data](full-replica-never-heals.md)
- [A snapshot never got through a disk that pauses](slow-sync-restarts-snapshot-for-ever.md)
- [A node whose file system hung accepted no connection](hung-file-system-blocks-peer.md)
- [One block that hung in reads held up all large requests of a shard](hung-sector-holds-all-large-requests.md)
- [One block that hung in a walk stopped `SCAN`, `KEYS` and `DBSIZE` on its shard](hung-sector-holds-all-walks.md)
- [One block that hung under a due key stopped active expiry and all walks, with no report](hung-due-key-stops-expiry.md)
- [Read errors that passed left tables damaged for good, and made a sole replica quarantine its data](passing-read-error-never-heals.md)
- [A damaged range of over 64 MiB was never mended unless somebody read it](large-damage-is-never-mended.md)
- [A node could not restart by itself once its program had been replaced](node-cannot-restart-after-its-program-is-replaced.md)
- [A node refused its folder if that had been emptied while it ran](emptied-folder-is-refused.md)
- [A replica that had discarded its store could keep its disk full of an empty log](discarded-log-keeps-its-room.md)
- [A node that crashed during the first bootstrap could leave its shard with two origins](bootstrap-splits-a-shard-after-a-crash.md)
- [One flipped bit on each replica after a power cut stops the shard for good](one-bit-on-each-replica-after-crash.md)
- [After a power cut, damage on every replica can still stop a shard](overlapping-holes-after-crash.md)
- [Wide damage on the last live copy stops the whole shard](last-live-copy-damaged.md)
- [One block of the expiry index that hung stopped active expiry and all walks, with no report](hung-expiry-index-stops-expiry.md)
- [A recovering replica never copied a large block over a slow link](slow-block-is-never-copied.md)
- [A shard whose disks all took over a second to save had no leader](slow-disks-leave-a-shard-without-a-leader.md)
- [Five replicas have no leader if three are down or slow, and only one or two of those are slow](five-replicas-with-a-slow-minority-have-no-leader.md)
- [Five replicas can have no leader if a link is broken, and two are down or slow](five-replicas-with-a-broken-link-can-have-no-leader.md)
- [Five replicas have no leader if the only one that reaches a majority lags](five-replicas-cannot-elect-the-one-that-lags.md)
- [Simultaneous bootstraps that are all interrupted cannot always be resumed](simultaneous-bootstraps-cannot-be-resumed.md)
- [A bootstrap that is interrupted twice can be refused](bootstrap-interrupted-twice-is-refused.md)
- [A formatted folder was unreadable to its owner, and stray files in it went unnoticed](formatted-folder-owner-and-stray-files.md)
- [A folder that had just been formatted was still locked](formatted-folder-stays-locked.md)
- [The systemd unit did not wait for its volume](unit-does-not-wait-for-its-volume.md)
- [Nobody could reach a node whose name has only IPv6 addresses](names-with-only-ipv6-never-connect.md)
- [In an idle shard, a damaged store can wait long for its replacement](idle-peers-snapshot-is-too-old.md)
- [A planned stop took its only peer for dead after 150 ms](slow-peer-gets-no-seal.md)
- [A seal was left with a server that was being replaced](seal-is-left-with-a-replaced-server.md)

## A failed shard held up healthy ones

- [Short cut holds a hot key for seconds](short-cut-holds-a-hot-key-for-seconds.md)
- [Shared turn holds buyers of healthy shards](shared-turn-holds-buyers-of-healthy-shards.md)
- [Shard that fails in a flush stops all others](shard-that-fails-in-a-flush-stops-all-others.md)
- [Pipelined publish locks a numbered database](pipelined-publish-locks-a-numbered-database.md)
- [While one shard was down, a healthy one stopped giving lifetimes](keys-in-doubt-stop-lifetimes.md)
- [A `PUBLISH` in doubt delayed a healthy shard's other channels](message-in-doubt-delays-other-channels.md)
- [The Rust client waited for a shard that did not have its key](rust-client-needs-an-unrelated-shard.md)
- [A transfer between two hot accounts holds up the readers of one while the other's leader is paused](transfer-in-doubt-holds-two-hot-accounts.md)
- [The waiters of a failed shard delay a healthy shard's queue](dead-waiters-delay-a-healthy-queue.md)
- [A `FLUSHALL` that met a failing shard stopped every shard](flushall-in-doubt-stops-every-shard.md)
- [An acknowledged write stayed locked on a healthy shard](acknowledged-write-stays-locked-on-a-healthy-shard.md)
- [A read of expired keys locked them while another shard was down](read-of-expired-keys-blocks-writers.md)
- [A refused read of a counter stopped the bookings that only add to it](refused-read-stops-other-bookings.md)
- [A scan of a healthy shard waited for a failed one](scan-of-a-healthy-shard-waits-for-a-failed-one.md)
- [A failed shard's clients could keep everybody's new connections waiting](failed-shards-clients-keep-new-connections-out.md)
- [A script waits for a failed shard that only a guess led it to](script-guess-needs-dead-shard.md)
- [A pipelined write to a failed shard locks its neighbour's key on a healthy one](pipelined-neighbour-locks-a-healthy-key.md)
- [A restarted node's large messages kept its former transaction's keys locked](large-messages-keep-an-orphan-in-doubt.md)
- [A leaving shard that is down can block the removal of another](leaving-shard-that-is-down-blocks-another-removal.md)
- [A rebalance of 110 shards drowned in its own polls](rebalance-floods-a-large-cluster-with-polls.md)
- [A running move said that a shard had no leader once a successor led it](move-overlooks-successors.md)
- [A new node said that an upgrade had not been finalized](new-node-denies-the-clusters-level.md)
- [A pipeline that a move had split locked a healthy shard's key](moved-pipeline-locks-a-healthy-key.md)
- [A shard that had missed a move never heard of it](missed-move-is-never-heard-of.md)

## Requests never ended, or took too long

- [Six tests of the store raced its own threads](store-tests-race-its-own-threads.md)
- [Lettuce ran the rest of a block as single commands, even under ONCE](lettuce-replays-behind-its-guard.md)
- [A crowd that reads counters on two shards starves](crowd-on-two-shards-counters-starves.md)
- [A tail missed a shard that got its first slots, and a restore named only one silent shard](tail-misses-a-new-shard.md)
- [An interrupted restore cannot go on once the backup's tail has grown](restore-of-a-growing-tail-cannot-go-on.md)
- [A subscriber to the events of many keys is disconnected at once](wide-subscriber-is-disconnected-at-once.md)
- [A large overwrite disconnects subscribers to keyspace events](large-overwrite-disconnects-subscribers.md)
- [A script that caught the errors of `HTTL` was always refused](script-that-caught-httl-errors-was-refused.md)
- [Sale of several trains collapses](sale-of-several-trains-collapses.md)
- [`MGET` of expiring keys is refused](mget-of-expiring-keys-is-refused.md)
- [Lone sale is refused after a rush](lone-sale-is-refused-after-a-rush.md)
- [At level 5, an import cannot replace large strings by hashes](import-cannot-replace-large-strings.md)
- [A hash with a field's TTL could not be copied, if it had an unlucky size](hash-with-a-field-ttl-could-not-be-copied.md)
- [Flushed cache keeps a shard from being removed](flushed-cache-keeps-a-shard-from-being-removed.md)
- [Far site is never safe to stop](far-site-is-never-safe-to-stop.md)
- [Ended fields make a hash unreadable](ended-fields-make-a-hash-unreadable.md)
- [Crowd of searching scripts is never refused](crowd-of-searching-scripts-is-never-refused.md)
- [Backup of a large database starts over](backup-of-a-large-database-starts-over.md)
- [Backup gives up on a short outage of S3](backup-gives-up-on-a-short-outage-of-s3.md)
- [A deserted move blocked all others while leaders kept changing](deserted-move-outlasts-short-terms.md)
- [A few runaway scripts get other long ones refused](runaways-get-long-scripts-refused.md)
- [A pipeline's blocking pops run one by one after a shard has failed briefly](pops-run-singly-after-a-failure.md)
- [An overloaded node keeps new connections waiting](overload-keeps-new-connections-waiting.md)
- [A move started over if one step that prepares its target was given up](one-slow-step-ends-a-move.md)
- [A watch of a missing key fails after five minutes](old-watch-of-a-missing-key-fails.md)
- [Two brief faults a minute apart ended a backup](two-faults-end-a-long-piece.md)
- [Restores and exports needed memory for a whole slot](slot-must-fit-in-memory.md)
- [A second gap ended a following backup](second-gap-ends-a-following-backup.md)
- [A key was refused for a doubt that had ended](ended-doubt-refuses-a-free-key.md)
- [Elections in a row get contending requests refused](elections-in-a-row-refuse-contenders.md)
- [A moment without disk space ended all cursors](brief-lack-of-room-ends-cursors.md)
- [A forced shard could not be removed while a node of another shard was down](forced-shards-removal-needs-every-node.md)
- [Hundreds of blocking pops had their pipeline's later writes refused](blocking-pops-split-a-pipeline.md)
- [A script with many short rounds was refused for ever](brief-runs-do-not-count-as-a-scripts-time.md)
- [A BullMQ queue stopped for good once 1,000 jobs were due](bullmq-batch-passes-the-limit-on-operations.md)
- [BullMQ never recovered the jobs of dead workers](bullmq-never-recovers-stalled-jobs.md)
- [BullMQ failed every good job after a backlog](bullmq-backlog-passes-a-scripts-limits.md)
- [A script that read 69,000 keys deposed their leader](script-on-many-keys-deposes-a-leader.md)
- [RQ's scheduler stopped for good once 600 jobs were due](rq-scheduler-passes-a-blocks-limit.md)
- [RQ's worker quits at its cleanup](large-range-cannot-be-removed.md)
- [A year's HyperLogLogs could not be counted](many-hyperloglogs-cannot-be-counted.md)
- [A script of exactly 10,000 keys was rejected](scripts-reply-counted-as-a-key.md)
- [A leader stayed on a host that withheld half of its time](leader-stays-on-the-worst-host.md)
- [An overloaded leader lost its carriers, and every other shard asked it again](overloaded-leader-loses-its-carriers.md)
- [An overload of cold reads can close connections](cold-overload-leaves-bookings-unanswered.md)
- [New tokens were `EXPIRED` while a shard's clocks were an hour ahead](fast-clock-shuts-out-new-tokens.md)
- [A shard that had been forced to start could not be removed](forced-shard-cannot-be-removed.md)
- [A shard with full disks could not be backed up or exported](full-shard-cannot-be-backed-up.md)
- [A full shard refused pops, `HDEL`, `EXPIRE`, reads across shards and new tokens](full-shard-refuses-removals.md)
- [Requests for moving slots wait for several commits](moving-slots-pause.md)
- [A paused node held up `skein remove-shard` for a minute](paused-node-holds-up-a-removal.md)
- [`skein restart` got requests refused when cores were short](restart-starves-a-shared-machine.md)
- [A live client's writes were refused for the length of its queue](shared-connection-is-refused-for-its-queue.md)
- [Refusals came late after a stall, or with a write under way](stall-passes-for-distance.md)
- [During a slow move, the target refused every write that gave a lifetime](arriving-lifetimes-refuse-the-targets-writes.md)
- [A block that reads back two lifetimes of 1.5 s is refused for ever](block-cannot-read-back-its-ttls.md)
- [A crowd of scripts that count subscribers is refused until the upgrade is finalized](counting-scripts-are-refused-before-finalizing.md)
- [An import never finished a stream with 2,000 consumer groups](import-never-finishes-many-groups.md)
- [A node that reached only its own shard stayed ready](isolated-node-stays-ready.md)
- [A collection of over 8 MiB cannot be renamed](large-key-cannot-be-renamed.md)
- [A move went on after its target had been removed](move-outlives-its-target.md)
- [Commands about the node split a pipeline, and its later writes are refused](node-commands-split-a-pipeline.md)
- [A union of 2,500 missing keys failed for a limit in bytes](procedures-count-reads-twice.md)
- [A crowd of readers of one large value shut out the other keys of its shard](readers-of-a-large-value-shut-out-other-keys.md)
- [The Rust client's `commit_as` never returned for an invalid block under a committed token](rust-client-hangs-on-a-committed-token.md)
- [One `SELECT 1` through the Rust client got all its clones' requests rejected](select-locks-the-rust-clients-link.md)
- [A blocked client slept on after its slot had been away](waiter-sleeps-after-its-slot-returns.md)
- [A popular event starved its buyers](popular-event-starves-its-buyers.md)
- [One `SCAN` or `RANDOMKEY` took tens of seconds after many deletions](scan-stalls-after-deletes.md)
- [In a rolling restart, a node took clients before it could serve them](restarted-node-takes-clients-early.md)
- [Bulk loads were three times slower with four frontends](frontends-hold-the-wide-permits.md)
- [Keys could be written faster than they expired](expiry-falls-behind.md)
- [A script was quadratic in strings that differ in a few bytes](script-is-quadratic-in-similar-strings.md)
- [A timestamp that rose and fell back left a key locked for good](fallen-timestamp-locks-a-key-for-good.md)
- [About one planned restart in four delayed a request for 70 ms, not 20](restart-pauses-a-shard-for-70-ms.md)
- [A script that reads a lifetime can miss its time until it is refused](script-misses-its-time.md)
- [A hold of a shard's time delays requests that touch no slow shard](holds-delay-other-requests.md)
- [A block or script with `TTL`s of several shards can be refused on a healthy cluster](ttls-of-several-shards-can-be-refused.md)
- [`KEYS` and `DBSIZE` are refused while many keys expire](keys-is-refused-while-many-keys-expire.md)
- [Writers of one key refuse each other while most disks take seconds to save](writers-of-one-key-starve-on-slow-disks.md)
- [Cross-shard writers of one key refuse each other on slow disks](cross-shard-writers-starve-on-slow-disks.md)
- [A read of keys with lifetimes on two distant shards was refused](distant-read-is-refused.md)
- [A block was refused once if a move separated the keys of its `PTTL`s](move-separates-two-pttls.md)
- [A `WATCH` of a missing key failed as too old after a move](move-ages-a-watch.md)
- [Under total order, a crowd of scripts got everybody refused](crowd-fills-the-total-order.md)
- [Loans passed the limits on colliding names](loans-pass-the-limit-on-colliding-names.md)
- [A long line of contended scripts is refused](long-line-of-scripts-is-refused.md)
- [The order of two lines sent a hot sale to the line](last-write-sends-a-hot-script-to-the-line.md)
- [A full shard refuses some scripts that only read it](full-shard-refuses-a-reading-script.md)
- [A script that gave a short lifetime and read it back was always refused](script-with-a-short-lifetime-never-finds-its-time.md)
- [Some scripts that read a lifetime could never commit](script-never-finds-its-time.md)
- [On very slow links, a read of two shards that met a deadline was always refused](dated-read-is-given-up-when-decided.md)
- [A script that moves a batch of jobs to keys on many shards never commits](batch-script-never-commits-on-many-shards.md)
- [A script that reads a key picked at random is always refused by the nodes of that key's shard](script-with-a-random-pick-is-always-refused.md)
- [A slow script without a token is always refused](slow-script-without-a-token-is-always-refused.md)
- [Faults give a script a permanent error](faults-give-a-script-a-permanent-error.md)
- [On a slow link, a large request of two shards was refused however often it was sent](large-cross-shard-request-refused-for-ever.md)
- [A request whose transfer took longer than its deadline was always refused](long-transfer-is-always-refused.md)
- [A backlog lost its prefetched records, and so lasted](backlog-loses-its-prefetches.md)
- [A read got a value that was about to change](rider-is-shown-a-fare-that-is-about-to-change.md)
- [A key's writers voted late because of another key](late-votes-outlive-their-key.md)
- [Freed memory was given back by whichever thread was busy](freed-memory-is-given-back-by-busy-threads.md)
- [One request stopped all others of the Rust client for ever](client-resends-one-request-for-ever.md)
- [A shard with a small disk never gave the saved answer of a commit](small-disk-refuses-a-saved-answer.md)
- [The Rust client restarts a large request for ever on a link slower than 100 kB/s](client-restarts-a-slow-upload-for-ever.md)
- [Cluster-mode clients stay with a leader that is cut off](cluster-clients-stay-with-cut-off-node.md)
- [A read of a set that keeps changing takes 25 s, and is then refused](read-of-a-busy-set-passes-its-deadline.md)
- [A pipeline was refused at one command in 0.7 s](pipeline-gets-a-deadline-for-each-command.md)
- [On a slow link, one large write delays its shard's other requests by more than 250 ms](large-write-on-slow-link-delays-others.md)
- [A flood of large requests can delay other clients by more than 250 ms](floods-delay-other-clients.md)
- [A steady stream of cheap requests got all large ones refused](cheap-stream-starves-large-requests.md)
- [Scripts that read lifetimes on two shards and write were refused when many overlap](scripts-with-ttls-of-two-shards-are-refused.md)
- [Some load seeds miss a bound on recovery, goodput or bystanders](load-seeds-miss-their-bounds.md)
- [A restart beside a peer whose saves take just over a second took eight of its saves](restart-beside-slow-peer-wastes-a-round.md)
- [Between sites, a request for a failed shard was refused after 1.2 s](failed-shard-is-refused-late-across-sites.md)
- [A script without a token waited in line for twice as long as promised](line-of-scripts-outlasts-its-limit.md)
- [A node's first read of a shard without a majority is refused after 0.74 s, not within half a second](first-read-is-refused-late.md)
- [In the second after a leader has lost its followers, a read is refused after 0.7 s, not within half a second](read-is-refused-late-by-a-leader-without-followers.md)
- [`skein status --connect` gives up on an overloaded node](status-gives-up-on-an-overloaded-node.md)
- [A twin from before an unsafe recovery left a request unanswered](twin-of-a-former-origin-releases-a-request.md)
- [Followers waited up to 77 s for a leader that had stepped down with a hung log](former-leader-passes-for-a-busy-one.md)
- [A save waited while a whole segment was filled](save-waits-for-a-whole-segment.md)
- [A slot with a lifetime never moved if its copy took over 5 s](slow-slot-with-a-lifetime-never-moves.md)
- [`skein bench` spun for ever if a shard had no slots](bench-spins-on-a-shard-without-slots.md)
- [A node that was cut off kept its subscribers, who heard nothing](cut-off-node-keeps-its-subscribers.md)
- [A failover can disconnect a subscriber that keeps up](failover-disconnects-subscribers.md)
- [A script got a permanent error for a lifetime that was not at fault](sound-lifetime-is-blamed.md)
- [One `skein replace` of a dead server hands down no changes](first-replace-hands-down-no-changes.md)
- [Healing all servers of a shard lost its recent changes](healer-hands-down-no-changes.md)
- [A partial copy of a removed shard's change log stalled feeds and backups](partial-inherited-log-stalls-readers.md)
- [A script's `KEYS` was refused for writes that create no key](pops-of-missing-keys-spoil-a-scripts-list.md)
- [A removed shard's change log was lost by a second removal, or by a replacement](removed-shards-changes-are-left-behind.md)
- [A script can get a permanent error for a lifetime that it has replaced](replaced-lifetime-is-blamed.md)
- [A script got the error of a `KEYS` call that it never makes](script-fails-for-a-search-that-it-never-makes.md)
- [A script's `KEYS` failed if the matching keys had large values](scripts-keys-fails-for-large-values.md)
- [A script that used a count of subscribers was refused every time](script-with-a-count-is-refused.md)
- [A part whose keys are slow to read passes for lost](slow-prefetch-passes-for-a-lost-part.md)
- [A leader that handed over did not tell all the nodes that waited for it](handover-overlooks-held-work.md)
- [A pipelined blocking command is refused before its timeout](withdrawn-pop-is-refused-early.md)
- [A node whose store hung kept the clients that it had refused](hung-store-keeps-its-clients.md)

## Misleading reports, and small ones

- [The status called a serving shard unavailable](status-deposes-a-sound-leader.md)
- [Second backup hides a dead one](second-backup-hides-a-dead-one.md)
- [A following backup of 0.4.0 paged for a week after its upgrade](upgraded-backup-pages-for-a-week.md)
- [A guarded block fills Lettuce's bounded queue](guarded-block-fills-lettuces-queue.md)
- [Restart silences a dead backup and feed](restart-silences-a-dead-backup-and-feed.md)
- [Removed shard pages as not serving](removed-shard-pages-as-not-serving.md)
- [One rider's name stops the railway example's confirmations](long-name-stops-the-examples-letters.md)
- [HAProxy config rejects nodes with IP addresses](haproxy-config-rejects-nodes-with-ip-addresses.md)
- [HAProxy config loses servers that change address](haproxy-config-loses-servers-that-change-address.md)
- [Each database keeps its own garbage](each-database-keeps-its-own-garbage.md)
- [Backups and restores dropped a far node's answer without a word](backup-drops-a-far-nodes-answer.md)
- [A repeated import did not compare fields' deadlines](import-ignores-fields-deadlines.md)
- [A stalled server that `skein replace --cancel` cannot reach stays closed to clients](cancel-misses-a-stalled-server.md)
- [A backup failed on a narrow link, and on a locked bucket](backup-fails-on-a-narrow-link.md)
- [A node looked for the leader of a shard that it had never needed](gossip-link-starts-a-search.md)
- [A saved cursor was rejected, and the first word of `force-apply` ignored](byte-order-marks.md)
- [Two failed audits and three suspicions about moves, staged](suspicions-about-moves-staged.md)
- [`skein status` called a healthy shard unavailable](status-misses-a-successor.md)
- [`PUBLISH` on the empty channel counts more subscribers than in Redis](star-matches-the-empty-channel.md)
- [A script that read 19,000 `TTL`s sometimes "read too much"](mistimed-script-reads-too-much.md)
- [Some interrupted commands could not be repeated in a local cluster](interrupted-commands-cannot-be-repeated.md)
- [`skein hot` overlooked keys in pipelines](hot-overlooks-pipelined-keys.md)
- [A cursor failed if all ticks of a move were lost](lost-ticks-break-a-cursor.md)
- [Replacing all servers of a shard lost its recent changes](replacements-lose-recent-changes.md)
- [`skein restart` failed while a shard was leaving](restart-fails-on-a-leaving-shard.md)
- [An import from another Skein failed for a stream with very many groups or consumers](scan-cannot-list-many-consumers.md)
- [Successors could get a change log that had a gap](successors-inherit-a-gap.md)
- [A wiped successor did not report its empty disk](wiped-successor-raises-no-alert.md)
- [Some releases of Redis and Valkey reject the `DUMP` of a stream with a word of 16,378 bytes](dump-of-a-stream-does-not-suit-every-redis.md)
- [A second import took a group with 80,000 consumers for another value](import-cannot-compare-many-consumers.md)
- [Could a `WATCH` miss a flush because a move's target rejected the news of it?](last-flush-rejected-by-a-target.md)
- [Six old limits of recovery, checked again](limits-of-recovery-staged-again.md)
- [One stream made a whole export unreadable](one-stream-spoils-an-export.md)
- [Twelve of 250,000 simulated runs with resizing fail a check](rare-resizing-seeds-fail.md)
- [A move left a connection busy for good](move-leaves-a-session-busy.md)
- [A PROXY header that came in pieces failed the TLS handshake](split-proxy-header-fails-before-tls.md)
- [The status said Healthy while an expired authority locked clients out](expired-authority-goes-unnoticed.md)
- [`WATCH` did not notice an `LTRIM` that removed nothing](watch-misses-a-trim-of-nothing.md)
- [A shard whose disks were all rolled back could go unreported until it was used again](question-about-lost-commits-is-not-repeated.md)
- [Periodic load kept a leader from noticing its wrong clock](periodic-load-hides-a-wrong-clock.md)
- [Lost commits went unreported once the shard had gone on and changed its leader](lost-commits-go-unreported.md)
- [After `skein up` on a deployment's folder, `skein down` said that its nodes had stopped](up-on-deployment-makes-down-lie.md)
- [A node accepted a config in which other shards had changed places](reordered-config-is-accepted.md)
- [A well-formed but huge command resets the connection](huge-command-resets-the-connection.md)
- [A flush of five minutes ago could abort a watch](old-flush-aborts-a-watch.md)
- [After a WATCH over the cost limit, EXEC said to send it again](watch-over-the-cost-limit-is-called-refused.md)
- ["Shard N is unreachable" was also said of shards that served](sound-shard-is-called-unreachable.md)
- [`skein confirm-not-restored` succeeded although the shard still waited for it](confirm-succeeds-while-the-shard-waits.md)
- [A repeated `skein replace` said that there is no such node](repeated-replace-finds-no-such-node.md)
- [A shard remembered a transaction of a delegate's former origin for good](former-origins-transaction-is-remembered-for-good.md)
- [The manual promised cluster-mode clients more than their libraries do](manual-misleads-cluster-mode-clients.md)
- [A command that was killed as it started a local node left that node untracked](killed-command-loses-a-node.md)
- [Two commands could each hold a part of a shard's turn](two-commands-split-a-turn.md)
- [A spare that could not become a node waited as if it were ready](unfit-spare-says-it-is-ready.md)
- [The README's first command did not run](first-command-finds-no-binary.md)
- [The simulator's bound on a log counted a retried batch once](log-bound-counts-a-retried-batch-once.md)
- [A storage seed did not replay](storage-seed-does-not-replay.md)
- [The simulator's model of a disk forgot an interrupted founding](model-forgets-an-interrupted-founding.md)
- [A restore that had finished was reported as failed](finished-restore-is-called-failed.md)
- [`skein replace` panicked if its shard was removed, and a long move reported 0 bytes](replace-panics-and-move-reports-nothing.md)
- [A deposed leader took its own attempt for the flip that was decided](deposed-leader-takes-its-attempt-for-the-flip.md)
- [Cancelling a learner left the old server closed to clients](cancelled-learner-leaves-an-earlier-claim.md)
- [After a reboot, an import takes its own keys for somebody else's](import-takes-its-own-keys-for-others.md)
- [The checker of durability counts a superseded twin's disk](checker-counts-a-superseded-twin.md)
- [The benchmark's stock clients took all of its open files](benchmark-runs-out-of-files.md)
