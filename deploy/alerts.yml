# Prometheus alert rules for Skein. They expect one job for each cluster, whose name begins with `skein`.
# docs/operations.md has a section for each alert, under the alert's name.
groups:
  - name: skein
    rules:
      - alert: SkeinShardNotServing
        # A shard that is completely down has no series left, so the shards are those seen in the last day.
        expr: |
          max by (job, shard) (last_over_time(skein_replicas[1d]))
          unless max by (job, shard) (skein_leader) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} has no leader; requests that need it are refused.

      - alert: SkeinShardWaitsForReplica
        expr: max by (job, shard, absent, command) (skein_waits_for_replica) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} waits for {{ $labels.absent }}; bring it back, or see `skein {{ $labels.command }}`.

      - alert: SkeinShardLostCommits
        # A shard cannot detect this itself. Other shards' nodes do, so `regressed_shard` names the damaged one, and `shard` the reporter's.
        expr: max by (job, regressed_shard) (skein_log_regressed) == 1
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.regressed_shard }} has lost acknowledged commits; transactions may be half applied.

      - alert: SkeinTransactionHeld
        # Only a leader reports it, so the range bridges elections.
        expr: max by (job, shard) (max_over_time(skein_held_transactions[1m])) > 0
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} holds a transaction whose verdict its data contradicts; its keys are refused.

      - alert: SkeinShardHasNoSpare
        expr: |
          (skein_followers_acking + 1 < skein_replicas)
          and (2 * skein_followers_acking < skein_replicas)
          and skein_leader == 1
        for: 15m
        labels: { severity: page }
        annotations:
          summary: One more failure would stop shard {{ $labels.shard }}.

      - alert: SkeinNodeDown
        expr: up{job=~"skein.*"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: SkeinNodeRecovering
        expr: skein_recovering == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has not caught up since it started."

      - alert: SkeinNodeCutOff
        # If the shard has no leader at all, SkeinShardNotServing names the cause.
        expr: |
          skein_cut_off == 1
          unless skein_recovering == 1
          and on (job, shard) skein_leader == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} cannot reach its shard's leader."

      - alert: SkeinCertificateExpires
        expr: min by (job) (skein_certificate_expiry_seconds) - time() < 90 * 86400
        labels: { severity: ticket }
        annotations:
          summary: A certificate of {{ $labels.job }} has {{ $value | humanizeDuration }} left.

      - alert: SkeinReloadFailed
        expr: skein_reload_failed == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} could not reload, and keeps its former users and keys."

      - alert: SkeinClockSkew
        # The second test finds a shard whose clocks are all wrong together. It allows for a slow scrape.
        expr: |
          abs(skein_clock_skew_seconds) > 0.5
          or abs(skein_clock_seconds - timestamp(skein_clock_seconds)) > 30
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: The clock of {{ $labels.node }} is off by {{ $value | humanizeDuration }}.

      - alert: SkeinNodeStalled
        expr: skein_event_loop_stalled == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: The event loop of {{ $labels.node }} is stalled.

      - alert: SkeinDiskStalled
        expr: skein_disk_stalled == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} cannot write or apply its log."

      - alert: SkeinTransactionsStuck
        expr: max by (job, shard) (skein_oldest_stuck_seconds) > 10
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Transactions are stuck at shard {{ $labels.shard }}.

      - alert: SkeinRefusingRequests
        expr: |
          sum by (job) (rate(skein_requests_refused_total[2m]))
          > 0.01 * sum by (job) (rate(skein_requests_answered_total[2m]))
        for: 3m
        labels: { severity: page }
        annotations:
          summary: More than 1% of the requests get REFUSED.

      - alert: SkeinSlowRequests
        expr: |
          histogram_quantile(0.99, sum by (job, shard, le) (rate(skein_request_duration_seconds_bucket[2m]))) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: 1% of the requests to shard {{ $labels.shard }} take more than 50 ms.

      - alert: SkeinFollowerLags
        expr: skein_follower_lag_blocks > 5000
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.follower }} is far behind its leader."

      - alert: SkeinLeaderKeepsChanging
        # Restarting every replica of a shard in turn takes up to two elections for each.
        expr: sum by (job, shard) (increase(skein_protocol_events_total{kind="Elected"}[15m])) > 12
        labels: { severity: ticket }
        annotations:
          summary: Shard {{ $labels.shard }} keeps electing leaders.

      - alert: SkeinSlowDisk
        expr: skein_log_sync_seconds > 0.025 and rate(skein_transactions_applied_total[2m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} takes more than 25 ms to sync its log."

      - alert: SkeinTableDamaged
        expr: skein_damaged_tables > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} has a damaged table that it cannot repair."

      - alert: SkeinTableRepaired
        expr: increase(skein_tables_repaired_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has repaired a table that its disk had damaged."

      - alert: SkeinDiskRolledBack
        # A node finds this as it starts, often before its first scrape, so a counter would show no increase.
        expr: skein_disk_rolled_back == 1 and skein_uptime_seconds < 6 * 3600
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} was started on an old copy of its disk."

      - alert: SkeinDiskWasEmpty
        expr: skein_disk_was_empty == 1 and skein_uptime_seconds < 3600
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} was started on an empty disk, and has had to copy its data again."

      - alert: SkeinDataQuarantined
        expr: skein_quarantined_copies > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has damaged data in quarantine."

      - alert: SkeinFeedBehind
        # A replica that the reader has left shows too much. A backup that has finished has only stopped reading.
        expr: min by (job, reader) (skein_feed_lag_seconds{reader!="backup"}) > 60
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The feed {{ $labels.reader }} is over a minute behind.

      # The nodes that have heard from a backup last know whether it still follows. It reports every 5 s.
      - alert: SkeinBackupBehind
        expr: >
          time() - max by (job, place) (skein_backup_place_timestamp_seconds{state="following"}) > 30
          unless max by (job, place) (skein_backup_place_timestamp_seconds{state="stopped"})
            >= max by (job, place) (skein_backup_place_timestamp_seconds{state="following"})
        labels: { severity: page }
        annotations:
          summary: The following backup of {{ $labels.job }} to {{ $labels.place }} lacks the writes of over 30 s.

      # Nodes forget the time when they restart, so this looks back.
      - alert: SkeinBackupOld
        expr: time() - max by (job) (max_over_time(skein_backup_timestamp_seconds[26h])) > 26 * 3600
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} has no backup of the last 26 hours."

      - alert: SkeinNodesDiffer
        expr: count by (job) (count by (job, version, settings, users) (skein_node_info)) > 1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: The nodes of {{ $labels.job }} differ in version, settings or users.

      - alert: SkeinDiskFilling
        expr: |
          skein_disk_free_bytes < clamp_min(skein_store_bytes / 4, 2 ^ 30)
          or predict_linear(skein_disk_free_bytes[6h], 24 * 3600) < 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: The disk of {{ $labels.node }} is nearly full, or will be within a day.

      - alert: SkeinDiskFull
        expr: skein_disk_full == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The disk of {{ $labels.node }} is down to its reserve.
