# Each story has one sample a minute. It names all that fires, so an alert that fires too eagerly fails as well.
# Only the last story has a backup, so the others leave out the alert for a missing one.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: one sequencer dies, and later a second
    interval: 1m
    input_series:
      - {series: 'up{job="meridian",node="a",role="sequencer"}', values: 1x20}
      - {series: 'up{job="meridian",node="b",role="sequencer"}', values: 1x4 0x15}
      - {series: 'meridian_up_and_ready{job="meridian",node="a",role="sequencer"}', values: 1x14 0x5}
      - {series: 'meridian_up_and_ready{job="meridian",node="b",role="sequencer"}', values: 1x4 stale}
      - {series: 'meridian_up_and_ready{job="meridian",node="c",role="sequencer"}', values: 1x14 stale}
      - {series: 'meridian_voters{node="a"}', values: 3x20}
      - {series: 'meridian_leader{node="a"}', values: 1x14 0x5}
    promql_expr_test:
      - {eval_time: 6m, expr: &firing 'count by (alertname, node) (ALERTS{alertstate="firing",alertname!="BackupLate"})', exp_samples: []}
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="NoSpareSequencer"}', value: 1}
          - {labels: '{alertname="NodeNotReady",node="b"}', value: 1}
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="NoSpareSequencer"}', value: 1}
          - {labels: '{alertname="NodeNotReady",node="b"}', value: 1}
          - {labels: '{alertname="NoLeader"}', value: 1}
          - {labels: '{alertname="RoleUnavailable"}', value: 1}

  - name: four sequencers of five still have one to spare
    interval: 1m
    input_series:
      - &leader {series: 'meridian_leader{node="a"}', values: 1x200}
      - {series: 'meridian_voters{node="a"}', values: 5x10}
      - {series: 'meridian_up_and_ready{node="a",role="sequencer"}', values: 1x10}
      - {series: 'meridian_up_and_ready{node="b",role="sequencer"}', values: 1x10}
      - {series: 'meridian_up_and_ready{node="c",role="sequencer"}', values: 1x10}
      - {series: 'meridian_up_and_ready{node="d",role="sequencer"}', values: 1x10}
    promql_expr_test:
      - {eval_time: 10m, expr: *firing, exp_samples: []}

  - name: the sequencers have a leader, but one relay loses its majority
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_unvouched{node="a"}', values: 0x10}
      - {series: 'meridian_unvouched{node="b"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="RelayWithoutMajority",node="b"}', value: 1}

  - name: a relay moves records of an abandoned timeline aside
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_stream_abandoned{node="a"}', values: 0x4 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="RecordsWereGivenUp",node="a"}', value: 1}

  - name: a replica that starts late has seen records that the sequencers' disks had lost
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_events_total{node="a",kind="loss_found"}', values: _x4 1x5}
    promql_expr_test:
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="LossFoundAfterAStart",node="a"}', value: 1}

  - name: a witness is fenced and stays away, one replica is cut off, and then all output stops
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_witnesses_named{node="a"}', values: 3x20}
      - {series: 'meridian_witness{node="a"}', values: 1x20}
      - {series: 'meridian_witness{node="b"}', values: 1x20}
      - {series: 'meridian_witness{node="c"}', values: 1x20}
      - {series: 'meridian_up_and_ready{node="a"}', values: 1x20}
      - {series: 'meridian_up_and_ready{node="b"}', values: 1x20}
      - {series: 'meridian_up_and_ready{node="c"}', values: 1x6 0x13}
      - {series: 'meridian_times_fenced_total{node="c"}', values: 0x6 1x13}
      - {series: 'meridian_uncertified{node="a"}', values: 1x20}
      - {series: 'meridian_uncertified{node="b"}', values: 0x13 1x6}
      - {series: 'meridian_uncertified{node="c"}', values: 0x20}
    promql_expr_test:
      - {eval_time: 6m, expr: *firing, exp_samples: []}
      - eval_time: 15m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="NodeDiverged",node="c"}', value: 1}
          - {labels: '{alertname="NoSpareWitness"}', value: 1}
          - {labels: '{alertname="NoWitnessMajority"}', value: 1}

  - name: a witness and a risk replica are slow
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_slow_witness{node="a"}', values: 0x4 8x10}
      - {series: 'up{job="meridian",node="r",role="risk"}', values: 1x15}
      - {series: 'up{job="meridian",node="s",role="risk"}', values: 1x15}
      - {series: 'meridian_up_and_ready{job="meridian",node="r",role="risk"}', values: 1x15}
      - {series: 'meridian_up_and_ready{job="meridian",node="s",role="risk"}', values: 1x4 0x10}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="WitnessSlowsTrading"}', value: 1}
          - {labels: '{alertname="NoSpareRiskReplica"}', value: 1}
          - {labels: '{alertname="NodeNotReady",node="s"}', value: 1}

  - name: the venue slows down
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_outcomes_timed_total{node="a"}', values: 0+1000x20}
      - {series: 'meridian_outcomes_slow_total{node="a"}', values: 0+5x9 100+50x10}
      - {series: 'meridian_outcomes_late_total{node="a"}', values: 0x19 3}
      - {series: 'meridian_head{node="a"}', values: 1000+100000x20}
      - {series: 'meridian_certified{node="a"}', values: 0+100000x9 900000x10}
      - {series: 'meridian_term{node="a"}', values: 1x9 2+1x10}
    promql_expr_test:
      - {eval_time: 9m, expr: *firing, exp_samples: []}
      - eval_time: 20m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="OutcomesSlow",node="a"}', value: 1}
          - {labels: '{alertname="OutcomesLate",node="a"}', value: 1}
          - {labels: '{alertname="ReplicaBehind",node="a"}', value: 1}
          - {labels: '{alertname="LeaderUnsteady"}', value: 1}

  - name: a front end loses a replica, is cut off, sheds orders, and gets two different copies
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_replicas_serving{node="a"}', values: 2x2 1x2 2x3 1x12}
      - {series: 'meridian_events_total{node="a",kind="drain"}', values: _x2 1x18}
      - {series: 'meridian_events_total{node="a",kind="cut_off"}', values: _x12 1x8}
      - {series: 'meridian_orders_shed_total{node="a"}', values: 7x17 900x2}
      - {series: 'meridian_copies_differed_total{node="a"}', values: 0x14 1x5}
      - {series: 'meridian_reports_rejected_total{node="a"}', values: 0x14 1x5}
    promql_expr_test:
      - {eval_time: 11m, expr: *firing, exp_samples: []}
      - eval_time: 19m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="FrontEndOnOneReplica",node="a"}', value: 1}
          - {labels: '{alertname="FrontEndTrouble",node="a"}', value: 1}
          - {labels: '{alertname="ClearingFirmInTrouble",node="a"}', value: 1}
          - {labels: '{alertname="OrdersShed",node="a"}', value: 1}
          - {labels: '{alertname="CopiesDiffer",node="a"}', value: 1}

  - name: a stalled disk makes clients refuse orders that no front end sees
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_outcomes_stalled_total{node="a"}', values: 0x17 5x2}
    promql_expr_test:
      - eval_time: 19m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="OrdersShed",node="a"}', value: 1}

  - name: a replaced machine comes back
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_events_total{node="a",kind="twin"}', values: _x5 1x30}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - {eval_time: 6m, expr: *firing, exp_samples: [{labels: '{alertname="NodeRunsTwice",node="a"}', value: 1}]}

  - name: damage is reported the first time and the second, and then forgotten
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_events_total{node="a",kind="snapshot"}', values: 1+1x60}
      - {series: 'meridian_events_total{node="a",kind="stream_damaged"}', values: _x5 1x29 2x25}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - {eval_time: 6m, expr: *firing, exp_samples: [{labels: '{alertname="StorageTrouble",node="a"}', value: 1}]}
      - {eval_time: 30m, expr: *firing, exp_samples: []}
      - {eval_time: 36m, expr: *firing, exp_samples: [{labels: '{alertname="StorageTrouble",node="a"}', value: 1}]}

  - name: both risk replicas restart, and later a price is suspect
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_suspect_prices{node="a"}', values: 3x19 stale _x9 3x19 4x29}
      - {series: 'meridian_suspect_prices{node="b"}', values: 3x19 stale _x9 3x19 4x29}
    promql_expr_test:
      - {eval_time: 31m, expr: *firing, exp_samples: []}
      - {eval_time: 40m, expr: *firing, exp_samples: []}
      - {eval_time: 51m, expr: *firing, exp_samples: [{labels: '{alertname="SuspectIndexPrice"}', value: 1}]}
      - {eval_time: 67m, expr: *firing, exp_samples: []}

  - name: one price feed stops, and later a second
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_books_with_silent_feed{node="a"}', values: 0x1 2x9 0x3}
      - {series: 'meridian_books_without_quorum{node="a"}', values: 0x7 2x3 0x3}
    promql_expr_test:
      - {eval_time: 3m, expr: *firing, exp_samples: []}
      - {eval_time: 5m, expr: *firing, exp_samples: [{labels: '{alertname="PriceFeedSilent"}', value: 1}]}
      - eval_time: 9m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="PriceFeedSilent"}', value: 1}
          - {labels: '{alertname="NoPriceQuorum"}', value: 1}
      - {eval_time: 13m, expr: *firing, exp_samples: []}

  - name: a replica replays old records, and later no risk replica is current
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_risk_current{node="a"}', values: 1x4 0x4}
      - {series: 'meridian_risk_current{node="b"}', values: 0x1 1x2 0x4}
      - {series: 'meridian_up_and_ready{node="a"}', values: 1x9}
      - {series: 'meridian_up_and_ready{node="b"}', values: 0x1 1x7}
    promql_expr_test:
      - {eval_time: 1m, expr: *firing, exp_samples: []}
      - {eval_time: 6m, expr: *firing, exp_samples: [{labels: '{alertname="NoCurrentRiskReplica"}', value: 1}]}

  - name: a price rises towards its ceiling, which is then raised
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_price_ceiling_percent{node="a"}', values: 10+10x8 5x3}
    promql_expr_test:
      - {eval_time: 3m, expr: *firing, exp_samples: []}
      - {eval_time: 5m, expr: *firing, exp_samples: [{labels: '{alertname="PriceNearCeiling"}', value: 1}]}
      - eval_time: 8m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="PriceNearCeiling"}', value: 1}
          - {labels: '{alertname="PriceAtCeiling"}', value: 1}
      - {eval_time: 10m, expr: *firing, exp_samples: []}

  - name: the fund is spent, and is made good
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_insurance_fund{node="a"}', values: 50-10x9 0x9}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing, exp_samples: []}
      - {eval_time: 6m, expr: *firing, exp_samples: [{labels: '{alertname="InsuranceFundNegative"}', value: 1}]}
      - {eval_time: 11m, expr: *firing, exp_samples: []}

  - name: the books fill up, and the capacity is raised beyond one heap
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_open_orders{node="a"}', values: 60+1x30}
      - {series: 'meridian_capacity{node="a"}', values: 100x9 200x20}
      - {series: 'meridian_open_orders{node="starting"}', values: 0x30}
      - {series: 'meridian_capacity{node="starting"}', values: 0x30}
      - {series: 'meridian_heap_needed_bytes{node="a"}', values: 3x9 6x20}
      - {series: 'meridian_heap_max_bytes{node="a"}', values: 4x30}
      - {series: 'meridian_heap_needed_bytes{node="b"}', values: 3x9 6x20}
      - {series: 'meridian_heap_max_bytes{node="b"}', values: 8x30}
    promql_expr_test:
      - {eval_time: 5m, expr: *firing, exp_samples: []}
      - {eval_time: 8m, expr: *firing, exp_samples: [{labels: '{alertname="VenueNearCapacity"}', value: 1}]}
      - {eval_time: 16m, expr: *firing, exp_samples: [{labels: '{alertname="HeapTooSmallForCapacity",node="a"}', value: 1}]}

  - name: the places for tags fill up, and empty again
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_tag_places_percent{node="a"}', values: 0x4 79x4 80x4 40x4}
      - {series: 'meridian_tag_places_percent{node="starting"}', values: 0x20}
    promql_expr_test:
      - {eval_time: 3m, expr: *firing, exp_samples: []}
      - {eval_time: 8m, expr: *firing, exp_samples: []}
      - {eval_time: 13m, expr: *firing, exp_samples: [{labels: '{alertname="TagMemoryShort"}', value: 1}]}
      - {eval_time: 18m, expr: *firing, exp_samples: []}

  - name: keys grow old, and one machine misses a revocation
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_keys_expire_in_seconds{node="a"}', values: 3888300-60x20}
      - {series: 'meridian_keys_expire_in_seconds{node="b"}', values: 70000000x10 600000x9}
      - {series: 'meridian_keys_revoked{node="a"}', values: 0x20}
      - {series: 'meridian_keys_revoked{node="b"}', values: 0x8 1x11}
      - {series: 'meridian_events_total{node="b",kind="key_refused"}', values: _x12 1x8}
    promql_expr_test:
      - {eval_time: 4m, expr: *firing, exp_samples: []}
      - {eval_time: 8m, expr: *firing, exp_samples: [{labels: '{alertname="KeysExpireSoon",node="a"}', value: 1}]}
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KeysExpireSoon",node="a"}', value: 1}
          - {labels: '{alertname="KeysExpireSoon",node="b"}', value: 1}
          - {labels: '{alertname="KeysExpireNow",node="b"}', value: 1}
          - {labels: '{alertname="RevocationMissing",node="a"}', value: 1}
          - {labels: '{alertname="KeyTrouble",node="b"}', value: 1}

  - name: one archive cannot be written, and another runs out of room
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_stream_unarchived{node="a"}', values: 0x4 1x25}
      - {series: 'meridian_archive_awaits_room{node="b"}', values: 0x9 1x20}
      - {series: 'meridian_archive_unmended{node="b"}', values: 0x9 1x20}
      - {series: 'meridian_events_total{node="a",kind="stream_unrepaired"}', values: _x20 1x9}
    promql_expr_test:
      - {eval_time: 6m, expr: *firing, exp_samples: []}
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="StreamNotArchived",node="a"}', value: 1}
          - {labels: '{alertname="ArchiveWaitsForRoom",node="b"}', value: 1}
      - eval_time: 22m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="StreamNotArchived",node="a"}', value: 1}
          - {labels: '{alertname="ArchiveWaitsForRoom",node="b"}', value: 1}
          - {labels: '{alertname="OutputAtRisk",node="b"}', value: 1}
          - {labels: '{alertname="HistoryAtRisk",node="a"}', value: 1}
      - eval_time: 22m
        expr: count(ALERTS{alertstate="firing",severity="page",alertname=~"ArchiveWaitsForRoom|OutputAtRisk|HistoryAtRisk"})
        exp_samples: [{labels: '{}', value: 3}]

  - name: a record is poisoned
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_halted_at{node="a"}', values: 0x4 48213x5}
    promql_expr_test:
      - {eval_time: 3m, expr: *firing, exp_samples: []}
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="HaltedAtARecord",node="a"}', value: 1}

  - name: a snapshotter stays away, and the stream fills a disk in ten hours
    interval: 1m
    input_series:
      - {series: 'meridian_leader{node="a"}', values: 1x620}
      - {series: 'up{job="meridian",node="r",role="risk+snapshotter"}', values: 0x620}
      - {series: 'meridian_up_and_ready{node="s",role="risk+snapshotter"}', values: 1x620}
      - {series: 'meridian_venue_disk_level{node="s",role="risk+snapshotter"}', values: 0x600 1x9 2x9}
      - {series: 'meridian_top_writer_session{node="s"}', values: 999999x620}
      - {series: 'meridian_top_writer_bytes_per_second{node="s"}', values: 2000000x620}
      - {series: 'meridian_disk_free_bytes{node="a"}', values: 700-1x620}
      - {series: 'meridian_disk_low_bytes{node="a"}', values: 100x620}
    promql_expr_test:
      - eval_time: 230m
        expr: &paging 'count by (alertname, node) (ALERTS{alertstate="firing",severity="page",alertname!="BackupLate"})'
        exp_samples: [{labels: '{alertname="NoSpareArchive",node="r"}', value: 1}]
      - eval_time: 245m
        expr: *paging
        exp_samples:
          - {labels: '{alertname="NoSpareArchive",node="r"}', value: 1}
          - {labels: '{alertname="DiskFillsSoon",node="a"}', value: 1}
    alert_rule_test:
      - eval_time: 615m
        alertname: OrdersRefusedForDisk
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: For want of disk the venue has halted
              top_writer: Session 999999 writes most, about 2MB a second
              runbook: runbooks/full-disk.md

  - name: one machine is neglected
    interval: 1m
    input_series:
      - *leader
      - {series: 'meridian_snapshot{node="a"}', values: 7x130}
      - {series: 'meridian_snapshot{node="b"}', values: 7x60 8x69}
      - {series: 'meridian_disk_size_bytes{node="a"}', values: 200x130}
      - {series: 'meridian_disk_free_bytes{node="a"}', values: 140-1x130}
      - {series: 'meridian_clock_error_ms{node="a"}', values: 0-3x130}
      - {series: 'meridian_rebuilds_total{node="a"}', values: 0x125 1x4}
    promql_expr_test:
      - {eval_time: 80m, expr: *firing, exp_samples: []}
      - eval_time: 130m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="SnapshotsStalled",node="a"}', value: 1}
          - {labels: '{alertname="DiskNearlyFull",node="a"}', value: 1}
          - {labels: '{alertname="ClockAdrift",node="a"}', value: 1}
          - {labels: '{alertname="NodeDiverged",node="a"}', value: 1}

  - name: a node writes a record of another cluster version
    interval: 1m
    input_series:
      - {series: 'meridian_leader{node="a"}', values: 1x60}
      - {series: 'meridian_refused_records{node="a"}', values: 2x30 3x30}
    promql_expr_test:
      - {eval_time: 25m, expr: *firing, exp_samples: []}
      - eval_time: 35m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="RecordRefused"}', value: 1}

  - name: the history's database dies, on a venue that keeps its records for four hours
    interval: 1m
    input_series:
      - {series: 'meridian_leader{node="a"}', values: 1x70}
      - {series: 'meridian_retention_seconds{node="m"}', values: 14400x70}
      - {series: 'up{job="meridian",node="h",role="history"}', values: 1x70}
      - {series: 'meridian_up_and_ready{job="meridian",node="h",role="history"}', values: 1 0x70}
      - {series: 'meridian_history_lag_seconds{node="h"}', values: 0+60x70}
    promql_expr_test:
      - {eval_time: 4m, expr: &history 'count by (alertname) (ALERTS{alertstate="firing",alertname=~"History.*|RoleUnavailable"})', exp_samples: []}
      - eval_time: 32m
        expr: *history
        exp_samples:
          - {labels: '{alertname="HistoryStalled"}', value: 1}
      - eval_time: 62m
        expr: *history
        exp_samples:
          - {labels: '{alertname="HistoryStalled"}', value: 1}
          - {labels: '{alertname="HistoryMayMissRecords"}', value: 1}

  - name: the standby falls behind, catches up, has a sequencer that is not ready, and falls silent
    interval: 1m
    input_series:
      - {series: 'up{job="meridian",node="a",role="sequencer",site="east"}', values: 1x30}
      - {series: 'meridian_leader{node="a",site="east"}', values: 1x30}
      - {series: 'up{job="meridian",node="e",role="matching+gateway",site="east"}', values: 1x30}
      - {series: 'up{job="meridian",node="arbiter",role="sequencer",site="north"}', values: 1x30}
      - {series: 'up{job="meridian",node="s",role="sequencer",site="west"}', values: 1x24 0x5}
      - {series: 'up{job="meridian",node="m",role="matching+gateway",site="west"}', values: 1x24 0x5}
      - {series: 'meridian_up_and_ready{node="s",role="sequencer",site="west"}', values: 1x14 0x4 1x4 stale}
      - {series: 'meridian_lag_ms{node="m",role="matching+gateway",site="west"}', values: 130x4 1500x4 130x14 stale}
    promql_expr_test:
      - {eval_time: 4m, expr: &standby 'count by (site) (ALERTS{alertstate="firing",alertname="StandbyBehind"})', exp_samples: []}
      - {eval_time: 6m, expr: *standby, exp_samples: &west [{labels: '{site="west"}', value: 1}]}
      - {eval_time: 12m, expr: *standby, exp_samples: []}
      - {eval_time: 16m, expr: *standby, exp_samples: *west}
      - {eval_time: 22m, expr: *standby, exp_samples: []}
      - {eval_time: 26m, expr: *standby, exp_samples: *west}

  - name: the standby's sequencers are no spares
    interval: 1m
    input_series:
      - {series: 'meridian_voters{node="a",role="sequencer"}', values: 3x5}
      - {series: 'meridian_up_and_ready{node="a",role="sequencer"}', values: 1x5}
      - {series: 'meridian_up_and_ready{node="b",role="sequencer"}', values: 1x5}
      - {series: 'meridian_up_and_ready{node="s",role="sequencer"}', values: 1x5}
      - {series: 'meridian_standby{node="s",role="sequencer"}', values: 1x5}
    promql_expr_test:
      - {eval_time: 4m, expr: 'count(ALERTS{alertstate="firing",alertname="NoSpareSequencer"})', exp_samples: [{value: 1}]}

  - name: the backup falls behind, catches up, fails to copy snapshots, and dies
    interval: 1m
    input_series:
      - {series: 'meridian_backup_age_seconds{job="meridian-backup"}', values: 5x9 65+60x9 5x39 stale}
      - {series: 'meridian_backup_files_age_seconds{job="meridian-backup"}', values: 9x29 1800x9 9x19 stale}
    promql_expr_test:
      - {eval_time: 15m, expr: &backup 'count by (alertname) (ALERTS{alertstate="firing",alertname="BackupLate"})', exp_samples: []}
      - {eval_time: 17m, expr: *backup, exp_samples: &late [{labels: '{alertname="BackupLate"}', value: 1}]}
      - {eval_time: 25m, expr: *backup, exp_samples: []}
      - {eval_time: 37m, expr: *backup, exp_samples: *late}
      - {eval_time: 59m, expr: *backup, exp_samples: []}
      - {eval_time: 66m, expr: *backup, exp_samples: *late}
