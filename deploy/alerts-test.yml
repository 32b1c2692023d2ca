# promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy shard is quiet, one that is gone pages, and one without a follower pages later
    interval: 1m
    input_series:
      - { series: 'skein_replicas{job="skein", shard="0", node="s0a"}', values: 3x30 }
      - { series: 'skein_leader{job="skein", shard="0", node="s0a"}', values: 1x30 }
      - { series: 'skein_followers_acking{job="skein", shard="0", node="s0a"}', values: 2x9 1x20 }
      - { series: 'skein_replicas{job="skein", shard="1", node="s1a"}', values: 3x9 stale }
      - { series: 'skein_leader{job="skein", shard="1", node="s1a"}', values: 1x9 stale }
      # Four of five can still lose one.
      - { series: 'skein_replicas{job="skein-five", shard="0", node="s0a"}', values: 5x30 }
      - { series: 'skein_leader{job="skein-five", shard="0", node="s0a"}', values: 1x30 }
      - { series: 'skein_followers_acking{job="skein-five", shard="0", node="s0a"}', values: 3x30 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 9m
      - expr: sum by (alertname, job, shard) (ALERTS{alertstate="firing"})
        eval_time: 29m
        exp_samples:
          - { labels: '{alertname="SkeinShardNotServing", job="skein", shard="1"}', value: 1 }
          - { labels: '{alertname="SkeinShardHasNoSpare", job="skein", shard="0"}', value: 1 }

  - name: a wait names the absent replica and the command, once for all who wait
    interval: 1m
    input_series:
      - series: 'skein_waits_for_replica{job="skein", shard="0", node="s0a", absent="s0c", command="confirm-not-restored"}'
        values: 1x5
      - series: 'skein_waits_for_replica{job="skein", shard="0", node="s0b", absent="s0c", command="confirm-not-restored"}'
        values: 1x5
    alert_rule_test:
      - alertname: SkeinShardWaitsForReplica
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: page, job: skein, shard: "0", absent: s0c, command: confirm-not-restored }
            exp_annotations: { summary: "Shard 0 waits for s0c; bring it back, or see `skein confirm-not-restored`." }

  - name: a node that is cut off is named, unless it is recovering or its whole shard is down
    interval: 1m
    input_series:
      - { series: 'skein_leader{job="skein", shard="0", node="s0a"}', values: 1x5 }
      - { series: 'skein_cut_off{job="skein", shard="0", node="s0b"}', values: 1x5 }
      - { series: 'skein_cut_off{job="skein", shard="0", node="s0c"}', values: 1x5 }
      - { series: 'skein_recovering{job="skein", shard="0", node="s0c"}', values: 1x5 }
      - { series: 'skein_leader{job="skein", shard="1", node="s1a"}', values: 0x5 }
      - { series: 'skein_cut_off{job="skein", shard="1", node="s1a"}', values: 1x5 }
    promql_expr_test:
      - expr: sum by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="SkeinNodeCutOff", node="s0b"}', value: 1 }]

  - name: a clock that differs from its peers' or from Prometheus's is named
    interval: 1m
    input_series:
      - { series: 'skein_clock_skew_seconds{job="skein", node="s0a"}', values: -0.7x5 }
      - { series: 'skein_clock_skew_seconds{job="skein", node="s0b"}', values: 0.3x5 }
      - { series: 'skein_clock_seconds{job="skein", node="s0b"}', values: 2+60x5 }
      - { series: 'skein_clock_skew_seconds{job="skein", node="s1a"}', values: 0x5 }
      - { series: 'skein_clock_seconds{job="skein", node="s1a"}', values: 7200+60x5 }
    promql_expr_test:
      - expr: sum by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SkeinClockSkew", node="s0a"}', value: 1 }
          - { labels: '{alertname="SkeinClockSkew", node="s1a"}', value: 1 }

  - name: rollbacks fire from the first scrape, name the right node or shard, and clear by themselves
    interval: 1m
    input_series:
      - { series: 'skein_disk_rolled_back{job="skein", node="s0a"}', values: 1x400 }
      - { series: 'skein_disk_was_empty{job="skein", node="s0a"}', values: 0x400 }
      - { series: 'skein_uptime_seconds{job="skein", node="s0a"}', values: 5+60x400 }
      - { series: 'skein_disk_rolled_back{job="skein", node="s0b"}', values: 0x400 }
      - { series: 'skein_disk_was_empty{job="skein", node="s0b"}', values: 1x400 }
      - { series: 'skein_uptime_seconds{job="skein", node="s0b"}', values: 5+60x400 }
      - { series: 'skein_log_regressed{job="skein", node="s0a", regressed_shard="3"}', values: 1x59 stale }
      - { series: 'skein_log_regressed{job="skein", node="s1a", regressed_shard="3"}', values: 1x59 stale }
    promql_expr_test:
      - expr: sum by (alertname, node, regressed_shard) (ALERTS{alertstate="firing"})
        eval_time: 0m
        exp_samples:
          - { labels: '{alertname="SkeinDiskRolledBack", node="s0a"}', value: 1 }
          - { labels: '{alertname="SkeinDiskWasEmpty", node="s0b"}', value: 1 }
          - { labels: '{alertname="SkeinShardLostCommits", regressed_shard="3"}', value: 1 }
      - expr: ALERTS{alertstate="firing"}
        eval_time: 390m

  - name: a held transaction pages at once, through an election, and until it is released
    interval: 15s
    input_series:
      - { series: 'skein_held_transactions{job="skein", shard="1", node="s1a"}', values: 1x3 0x20 }
      - { series: 'skein_held_transactions{job="skein", shard="1", node="s1b"}', values: 0x4 1x8 0x10 }
    promql_expr_test:
      - expr: sum by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 0m
        exp_samples: &held
          - { labels: '{alertname="SkeinTransactionHeld", shard="1"}', value: 1 }
      - expr: sum by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: *held
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m

  - name: a feed that has stopped is behind, and one that has turned to another replica is not
    interval: 1m
    input_series:
      - { series: 'skein_feed_lag_seconds{job="skein", node="s0c", reader="stopped"}', values: 0+60x10 }
      - { series: 'skein_feed_lag_seconds{job="skein", node="s0c", reader="turned"}', values: 0+60x10 }
      - { series: 'skein_feed_lag_seconds{job="skein", node="s0b", reader="turned"}', values: 0.1x10 }
    promql_expr_test:
      - expr: count by (alertname, reader) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SkeinFeedBehind", reader="stopped"}', value: 1 }

  - name: a following backup that stands still alerts within a minute, and one that was stopped in order does not, whoever missed that
    interval: 15s
    input_series:
      - { series: 'skein_backup_place_timestamp_seconds{job="skein", place="stuck", node="s0a", state="following"}', values: 0+15x4 60x8 }
      - { series: 'skein_backup_place_timestamp_seconds{job="skein", place="stuck", node="restarted", state="following"}', values: 0 15 stale _ 15x8 }
      - { series: 'skein_backup_place_timestamp_seconds{job="skein", place="sound", node="s0a", state="following"}', values: 0 0+15x11 }
      - { series: 'skein_backup_place_timestamp_seconds{job="skein", place="sound", node="cut off", state="following"}', values: 0x12 }
      - { series: 'skein_backup_place_timestamp_seconds{job="skein", place="stopped", node="s0a", state="following"}', values: 0 15 stale }
      - { series: 'skein_backup_place_timestamp_seconds{job="skein", place="stopped", node="s0a", state="stopped"}', values: _ _ 30x10 }
      - { series: 'skein_backup_place_timestamp_seconds{job="skein", place="stopped", node="cut off", state="following"}', values: 0 15x11 }
      - { series: 'skein_backup_place_timestamp_seconds{job="skein", place="resumed", node="cut off", state="stopped"}', values: 0x12 }
      - { series: 'skein_backup_place_timestamp_seconds{job="skein", place="resumed", node="s0a", state="following"}', values: 0 15 30x10 }
    promql_expr_test:
      - expr: count by (place) (ALERTS{alertstate="firing", alertname="SkeinBackupBehind"})
        eval_time: 2m
        exp_samples: [{ labels: '{place="stuck"}', value: 1 }, { labels: '{place="resumed"}', value: 1 }]

  - name: a backup counts for 26 hours even if its nodes restart, and a cluster without any alerts
    interval: 1h
    input_series:
      - { series: 'skein_backup_timestamp_seconds{job="skein", node="s0a"}', values: 0x19 72000x2 0x30 }
      - { series: 'skein_backup_timestamp_seconds{job="never", node="s0a"}', values: 0x50 }
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertstate="firing", alertname="SkeinBackupOld"})
        eval_time: 45h
        exp_samples: [{ labels: '{job="never"}', value: 1 }]
      - expr: count(ALERTS{alertstate="firing", alertname="SkeinBackupOld"})
        eval_time: 47h
        exp_samples: [{ labels: "{}", value: 2 }]

  - name: a node with everything wrong sets off every other alert
    interval: 1m
    input_series:
      - { series: 'up{job="skein"}', values: 0x40 }
      - { series: 'skein_recovering{job="skein"}', values: 1x40 }
      - { series: 'skein_event_loop_stalled{job="skein"}', values: 1x40 }
      - { series: 'skein_disk_stalled{job="skein"}', values: 1x40 }
      - { series: 'skein_oldest_stuck_seconds{job="skein"}', values: 0+60x40 }
      - { series: 'skein_requests_refused_total{job="skein"}', values: 0+20x40 }
      - { series: 'skein_requests_answered_total{job="skein"}', values: 0+1000x40 }
      - { series: 'skein_request_duration_seconds_bucket{job="skein", le="0.05"}', values: 0+980x40 }
      - { series: 'skein_request_duration_seconds_bucket{job="skein", le="0.1"}', values: 0+1000x40 }
      - { series: 'skein_request_duration_seconds_bucket{job="skein", le="+Inf"}', values: 0+1000x40 }
      - { series: 'skein_follower_lag_blocks{job="skein"}', values: 6000x40 }
      - { series: 'skein_protocol_events_total{job="skein", kind="Elected"}', values: 0+1x40 }
      - { series: 'skein_log_sync_seconds{job="skein"}', values: 0.03x40 }
      - { series: 'skein_transactions_applied_total{job="skein"}', values: 0+1000x40 }
      - { series: 'skein_quarantined_copies{job="skein"}', values: 1x40 }
      - { series: 'skein_damaged_tables{job="skein"}', values: 1x40 }
      - { series: 'skein_tables_repaired_total{job="skein"}', values: 0x20 1x19 }
      - { series: 'skein_disk_full{job="skein"}', values: 1x40 }
      - { series: 'skein_reload_failed{job="skein"}', values: 1x40 }
      - { series: 'skein_certificate_expiry_seconds{job="skein"}', values: 7000000x40 }
      - { series: 'skein_node_info{job="skein", settings="a"}', values: 1x40 }
      - { series: 'skein_node_info{job="skein", settings="b"}', values: 1x40 }
      - { series: 'skein_store_bytes{job="skein"}', values: 100e9x40 }
      - { series: 'skein_disk_free_bytes{job="skein"}', values: 20e9x40 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{ labels: "{}", value: 18 }]
