# Alerts for one cluster, whose targets carry the labels `node`, `role` and `site` (see prometheus.yml). Several roles make one
# label, such as risk+snapshotter.
# `page` means that trading has stopped or may soon, or that one more fault would lose data; `ticket` can wait for the morning.
# Runbooks are in docs/. After a change: promtool test rules alerts.test.yml
groups:
  - name: meridian-trading
    rules:
      - alert: NoLeader
        expr: absent(meridian_leader == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No sequencer leads, so no order is taken
          runbook: runbooks/lost-quorum.md
      - alert: RelayWithoutMajority
        expr: meridian_unvouched == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No majority of sequencers vouches for the stream at {{ $labels.node }}, so its machine's replicas may be stopped
          runbook: runbooks/lost-quorum.md
      - alert: RecordsWereGivenUp
        expr: meridian_stream_abandoned == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} held records that are not in the venue's history. Clients may have heard of them"
          runbook: runbooks/lost-disks.md
      - alert: LossFoundAfterAStart
        expr: |
          meridian_events_total{kind="loss_found"}
            unless meridian_events_total == meridian_events_total offset 15m
        labels: {severity: page}
        annotations:
          summary: "The sequencers started on old disks, and a replica or a backup has seen more. {{ $labels.node }} has closed the books"
          runbook: runbooks/lost-disks.md
      - alert: NoWitnessMajority
        expr: count by (site) (meridian_uncertified == 1) >= count by (site) (meridian_uncertified) / 2
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Output has stopped for want of a majority of witnesses
          runbook: runbooks/lost-quorum.md
      - alert: RoleUnavailable
        expr: count by (role, site) (up{job="meridian",role!="history"}) unless count by (role, site) (meridian_up_and_ready == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No {{ $labels.role }} is ready
          runbook: runbooks/replacing-a-machine.md
      - alert: OutcomesLate
        expr: increase(meridian_outcomes_late_total[2m]) > 0
        labels: {severity: page}
        annotations:
          summary: Requests waited over 2 s at {{ $labels.node }}
          runbook: monitoring.md
      - alert: OrdersShed
        expr: increase(meridian_orders_shed_total[2m]) > 0 or increase(meridian_overload_warnings_total[2m]) > 0 or increase(meridian_outcomes_stalled_total[2m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has had orders rejected or refused because they waited too long"
          runbook: runbooks/overload.md
      - alert: OutcomesSlow
        expr: rate(meridian_outcomes_slow_total[2m]) / rate(meridian_outcomes_timed_total[2m]) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: More than 1% of requests take over 50 ms at {{ $labels.node }}
          runbook: monitoring.md

  - name: meridian-venue
    rules:
      - alert: SuspectIndexPrice
        # The count is the venue's, not a process's: a replica that starts again has not seen a new price.
        expr: max(meridian_suspect_prices) > max(max_over_time(meridian_suspect_prices[1h] offset 15m))
        labels: {severity: page}
        annotations:
          summary: An index price was far from the last, so either the feed is wrong or the market has jumped
          runbook: runbooks/suspect-index-price.md
      - alert: NoPriceQuorum
        expr: max(meridian_books_without_quorum) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} perpetuals have no quorum of price feeds, so their marks stand still and they take only closing orders"
          runbook: runbooks/no-price-quorum.md
      - alert: PriceFeedSilent
        expr: max(meridian_books_with_silent_feed) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} perpetuals have a price feed that has stopped"
          runbook: runbooks/no-price-quorum.md
      - alert: NoCurrentRiskReplica
        # Every replica reports it, since the risk replicas may be gone. One that is not ready may have an old state.
        expr: min(meridian_risk_current and on (node) meridian_up_and_ready == 1) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No risk replica is current, so perpetuals take only closing orders and liquidation is late
          runbook: monitoring.md
      - alert: PriceNearCeiling
        expr: max(meridian_price_ceiling_percent) >= 50
        labels: {severity: ticket}
        annotations:
          summary: A book's price has reached {{ $value }}% of its ceiling
          runbook: runbooks/price-near-ceiling.md
      - alert: PriceAtCeiling
        expr: max(meridian_price_ceiling_percent) >= 80
        labels: {severity: page}
        annotations:
          summary: A book's price has reached {{ $value }}% of its ceiling, beyond which it cannot trade or liquidate
          runbook: runbooks/price-near-ceiling.md
      - alert: InsuranceFundNegative
        expr: min(meridian_insurance_fund) < 0
        labels: {severity: page}
        annotations:
          summary: The insurance fund is below zero, and all withdrawals may be refused
          runbook: runbooks/negative-insurance-fund.md
      - alert: VenueNearCapacity
        expr: max(meridian_open_orders / meridian_capacity) > 0.65
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the venue's capacity is in use, and large accounts are refused from 75%"
          runbook: runbooks/venue-near-capacity.md
      - alert: HeapTooSmallForCapacity
        expr: meridian_heap_needed_bytes > meridian_heap_max_bytes
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} could run out of memory before the venue refuses orders"
          runbook: runbooks/venue-near-capacity.md
      - alert: TagMemoryShort
        expr: max(meridian_tag_places_percent) >= 80
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The tags of the last five minutes take {{ $value }}% of their places, and from 100% tagged orders can be refused"
          runbook: runbooks/short-tag-memory.md

  - name: meridian-slack
    rules:
      - alert: NoSpareSequencer
        expr: sum(meridian_up_and_ready{role="sequencer"} unless meridian_standby == 1) - 1 <= max(meridian_voters unless meridian_standby == 1) / 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The loss or restart of one more sequencer would stop trading
          runbook: runbooks/replacing-a-machine.md
      - alert: WitnessSlowsTrading
        expr: max(meridian_slow_witness) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Fewer orders are admitted so that the witness with the ID {{ $value }} keeps up"
          runbook: runbooks/overload.md
      - alert: NoSpareRiskReplica
        expr: sum by (site) (meridian_up_and_ready{role=~".*risk.*"}) < 2 and count by (site) (up{job="meridian",role=~".*risk.*"}) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The loss of one more risk replica would leave perpetuals with only closing orders
          runbook: runbooks/overload.md
      - alert: NoSpareWitness
        expr: sum(meridian_witness * meridian_up_and_ready) - 1 <= max(meridian_witnesses_named) / 2
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The loss or restart of one more witness would stop output
          runbook: runbooks/replacing-a-machine.md
      - alert: FrontEndOnOneReplica
        expr: meridian_replicas_serving < 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} lacks a second replica for one of its roles, so its clients would notice the loss of the first"
          runbook: runbooks/a-front-end-in-trouble.md
      - alert: ClearingFirmInTrouble
        expr: increase(meridian_reports_rejected_total[10m]) > 0 or increase(meridian_firms_ahead_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A clearing firm at {{ $labels.node }} has rejected reports, or expects a number that has not been reached"
          runbook: runbooks/a-front-end-in-trouble.md
      - alert: FrontEndTrouble
        expr: |
          meridian_events_total{kind=~"cut_off|slow_link|output_gap|damaged_frame"}
            unless meridian_events_total == meridian_events_total offset 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} reports {{ $labels.kind }}"
          runbook: runbooks/a-front-end-in-trouble.md
      - alert: NodeNotReady
        expr: up{job="meridian"} unless meridian_up_and_ready == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is down or not ready"
          runbook: runbooks/replacing-a-machine.md
      - alert: ReplicaBehind
        expr: meridian_head - meridian_certified > 300000
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is more than a second of peak traffic behind"
          runbook: monitoring.md
      - alert: LeaderUnsteady
        expr: max(meridian_term) - max(meridian_term offset 15m) > 5
        labels: {severity: ticket}
        annotations:
          summary: There were more than five elections in 15 minutes
          runbook: monitoring.md
      - alert: ClockAdrift
        expr: abs(meridian_clock_error_ms) > 250
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The clock of {{ $labels.node }} is more than 250 ms from venue time
          runbook: monitoring.md

  - name: meridian-data
    rules:
      - alert: RecordRefused
        # The count is the venue's, not a process's.
        expr: max(meridian_refused_records) > max(max_over_time(meridian_refused_records[1h] offset 15m))
        labels: {severity: ticket}
        annotations:
          summary: A node has written a record that the active cluster version does not have
          runbook: runbooks/upgrade-and-rollback.md
      - alert: NodeDiverged
        expr: increase(meridian_times_fenced_total[15m]) > 0 or increase(meridian_rebuilds_total[15m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} disagreed with its peers and rebuilds itself"
          runbook: runbooks/fenced-replica.md
      - alert: CopiesDiffer
        expr: meridian_copies_differed_total > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} got two different copies of certified output, so a client may have been told something wrong"
          runbook: runbooks/a-front-end-in-trouble.md
      - alert: StorageTrouble
        # A kind of event has no series before its first, which increase() would therefore miss.
        expr: |
          meridian_events_total{kind=~".*(damage|damaged|failed|unreadable|unusable|forked|dropped)"}
            unless meridian_events_total == meridian_events_total offset 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} reports {{ $labels.kind }}"
          runbook: monitoring.md
      - alert: NoSpareArchive
        # A restart takes far less. Meanwhile the stream grows, and is the only second source of the output.
        expr: up{job="meridian",role=~".*snapshotter.*"} unless meridian_up_and_ready == 1
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} is not archiving, so no history is dropped and the disks fill"
          runbook: runbooks/kept-output.md
      - alert: ArchiveWaitsForRoom
        expr: meridian_archive_awaits_room == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has no room for more output, so its core stands still"
          runbook: runbooks/full-disk.md
      - alert: OutputAtRisk
        expr: meridian_archive_unmended > 0 or meridian_archive_replayable_gaps > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} lacks a sound copy of some output, and has not been able to get one"
          runbook: runbooks/kept-output.md
      - alert: HistoryAtRisk
        expr: |
          meridian_events_total{kind=~".*unrepaired"} unless meridian_events_total == meridian_events_total offset 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has a damaged file of the stream, and found no sound copy"
          runbook: runbooks/kept-output.md
      - alert: StreamNotArchived
        expr: meridian_stream_unarchived == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} cannot move old stream files into its archive, so they pile up on its own disk"
          runbook: runbooks/full-disk.md
      - alert: NodeRunsTwice
        expr: |
          meridian_events_total{kind="twin"} unless meridian_events_total == meridian_events_total offset 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has seen two processes under one ID"
          runbook: runbooks/replacing-a-machine.md
      - alert: SnapshotsStalled
        expr: changes(meridian_snapshot[2h]) == 0 and meridian_snapshot offset 2h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has written no snapshot for two hours, so history piles up"
          runbook: monitoring.md
      - alert: KeysExpireSoon
        expr: meridian_keys_expire_in_seconds < 45 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The keys of {{ $labels.node }} expire within 45 days"
          runbook: runbooks/keys.md
      - alert: KeysExpireNow
        expr: meridian_keys_expire_in_seconds < 7 * 86400
        labels: {severity: page}
        annotations:
          summary: "The keys of {{ $labels.node }} expire within a week, and then nobody can connect to it"
          runbook: runbooks/keys.md
      - alert: RevocationMissing
        expr: meridian_keys_revoked < scalar(max(meridian_keys_revoked))
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} still obeys a key that other nodes know to be revoked"
          runbook: runbooks/keys.md
      - alert: KeyTrouble
        expr: |
          meridian_events_total{kind=~"key_refused|keys_not_taken"}
            unless meridian_events_total == meridian_events_total offset 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} reports {{ $labels.kind }}"
          runbook: runbooks/keys.md
      - alert: DiskNearlyFull
        expr: meridian_disk_free_bytes / meridian_disk_size_bytes < 0.1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has under a tenth of its disk left, and stops when it is full"
          runbook: runbooks/full-disk.md
      - alert: DiskFillsSoon
        # History goes a snapshot at a time, so a disk with less than six hours of slack pages although it might just have done.
        expr: |
          (predict_linear(meridian_disk_free_bytes[30m], 6 * 3600) < meridian_disk_low_bytes)
            or (predict_linear(meridian_disk_free_bytes[5m], 3600) < meridian_disk_low_bytes)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "At the present rate the disk of {{ $labels.node }} is low within six hours, and the venue then refuses orders"
          top_writer: &top_writer >-
            {{ range query "topk(1, meridian_top_writer_bytes_per_second)" }}Session
            {{ printf "meridian_top_writer_session{node='%s'}" .Labels.node | query | first | value | printf "%.0f" }}
            writes most, about {{ humanize .Value }}B a second{{ end }}
          runbook: runbooks/full-disk.md
      - alert: HaltedAtARecord
        expr: meridian_halted_at > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} cannot apply a record, and has halted before it"
          runbook: runbooks/poisoned-record.md
      - alert: OrdersRefusedForDisk
        expr: max(meridian_venue_disk_level and meridian_up_and_ready == 1) > 0
        labels: {severity: page}
        annotations:
          summary: "For want of disk the venue {{ if gt $value 1.0 }}has halted{{ else }}takes only closing orders{{ end }}"
          top_writer: *top_writer
          runbook: runbooks/full-disk.md

  - name: meridian-history
    rules:
      - alert: BackupLate
        expr: absent(meridian_backup_age_seconds < 120 and meridian_backup_files_age_seconds < 1800)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No backup is up to date, so the loss of the site would lose records
          runbook: backups.md
      - alert: StandbyBehind
        # A site without the leader needs most of its matching replicas within a second, and most of its sequencers ready.
        expr: |
          count by (site) (up{job="meridian",site!="",role=~"matching.*"})
            unless on (site) meridian_leader == 1
            unless (
              count by (site) (meridian_lag_ms{role=~"matching.*"} <= 1000) > count by (site) (up{role=~"matching.*"}) / 2
              and count by (site) (meridian_up_and_ready{role="sequencer"} == 1) > count by (site) (up{role="sequencer"}) / 2
            )
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The standby site {{ $labels.site }} is over a second behind, or could not take over
          runbook: standby.md
      - alert: HistoryStalled
        expr: up{job="meridian",role="history"} unless meridian_up_and_ready == 1
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} has been down or behind for half an hour. It must catch up within the retention period"
          runbook: runbooks/history-behind.md
      - alert: HistoryMayMissRecords
        expr: meridian_history_lag_seconds > scalar(max(meridian_retention_seconds > 0)) / 4
        labels: {severity: page}
        annotations:
          summary: The database of {{ $labels.node }} is behind by a quarter of the retention period
          runbook: runbooks/history-behind.md
