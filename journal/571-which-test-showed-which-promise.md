# 571: Which test showed which promise

`docs/guarantees.md` had grown into an index of some 150 tests, among which a reader could not find the limits. It now has only the limits and how to repeat the check.
For the same reason the list of promises is sorted by subject, and its sources and checks are in [the outsider's folder](../testing/outsider/checks.md). No promise was dropped, and each keeps its number.

This is the index as it stood at 0e6e243c. It is not kept up to date.

## The promises

**1. An order is acknowledged only after it is fsynced on a majority of sequencers.**
- *Audit:* nothing sent while both followers are frozen is answered. At the end every answered request is in a majority's own
  files, although sequencers were wiped, given old disks and killed all at once.
- *Tests:* `FailoverTest`, `RejoinTest`, `RandomFaultsTest`, `OneShortTest`, `VouchingTest`, `DamagedLogTest`, `ReusedSegmentsTest`.
- *System calls:* a killed process leaves its page cache behind, so none of those shows that the fsync happened. `DurabilityTest` does. It runs
  a whole venue under strace for some 68,000 orders, of which about a fifth depend on reused segments. No order reaches a relay or the client before a
  majority has fsynced its entry and the name of its file. With any of those fsyncs removed, or not awaited, the test fails (`journal/138`).
  To run it alone: `mvn -pl apps/operator -am test -Dtest=DurabilityTest -Dsurefire.failIfNoSpecifiedTests=false`.
- *Limits:* the trace cannot show that a disk honours an fsync, and it has no planned election or restart. What is fsynced is the
  Raft entry from which the number follows, not the number. Only a minority may lose data at once. Damage to what was written
  just before a power cut [can pass for a torn tail](../docs/limits.md#sequencers), and counts towards that minority unnoticed. On one member
  alone it loses nothing (`DamagedLogTest`, `RejoinGuardTest`).

**2. Every acknowledged order is in the sequence exactly once.**
- *Audit:* the sequence is dense, and holds each request once, in order, with the fields that were sent, at the number that its
  outcome named. Thousands of copies were sent. Each `LoggedIn` named the right next ID.
- *Tests:* `NumberingTest`, `IntakeTest`, `FrontEndFaultTest`, `OrderEntryTest`.
- *Limits:* the client must resend under the same ID. A node's own messages are deduplicated for its own last 8,192 submitters.

**3. Every replica has the same state hash at every number. One that differs is fenced.**
- *Audit:* all certified hashes agree after every act, and at the end every replica agrees with a fresh replay. Every damaged
  node was fenced and came back, and no other was.
- *Tests:* `AgreementTest`, `CertifierTest`, `DamageTest`, `RecordedHistoryTest`.
- *Limits:* hashes are 64 bits, against accident and not attack. A bug in the core is the same in every witness, and is
  certified; only `DifferentialTest` and the checker look for those. Damage that no message touches waits for the scrubber.

**4. Responses and market data arrive in order, with no gap and no retraction.**
- *Audit:* on every connection, every response, feed message and execution report equals the replay's under that number, and
  none is missing. Fills, printed trades and drop copies also agree with each other. Nothing is answered while most witnesses
  are frozen. That includes front ends which lose both of their replicas at once.
- *Tests:* `ReplicaPairTest`, `LoginTest`, `MarketDataTest`, `DropCopyTest`, `FeedsClusterTest`, `RecentOutputTest`, `OutputArchiveTest`,
  `ArchiveFaultTest`, `RetentionPeriodTest`.
- *Limits:* responses and reports are kept for [the retention period](../docs/storage.md#how-long-things-are-kept), and market data for `output_archive_mb`; a client that asks for more is told so. A disk is finite, so
  a venue that runs short refuses orders and then halts. It opens again with empty books, and a move of prices meanwhile can cost the insurance fund. Losing both archives and the stand-in's snapshot loses the output from before the oldest snapshot that is left. A stock client
  on plain loopback, or behind a proxy that ends TLS, [trusts that last hop](bugs/R3-a-wrong-fill-from-the-archive.md#across-a-network). Every other connection has TLS or sums. The audit does not use market
  data snapshots, the levels views, queries or liquidations. The checked load has snapshots, conflated levels and liquidations.

**5. In a failover or an upgrade an order waits at most 2 s, or is rejected. A rejected order never executes.**
- *Audit:* every outcome, rejections and cancels too, comes within 2 s of when the trader wanted to send it. No fill follows a
  rejection, and exactly those orders that are sequenced past their deadline are rejected for it. A run must contain real shedding: exactly the orders that
  a `Shed` replaced are rejected as `Overloaded`, and no cancel is among them.
- *Tests:* `FrontEndFaultTest`, `ReplicaFaultTest`, `SlowVenueTest`, `OverloadTest`, `BenchTest`, `AdmissionTest`, `SlowLinkTest`, `LinkWatchTest`.
- *Limits:* **this is the weakest promise.** It needs a majority of sequencers and of witnesses, a working relay, gateway replica and front end,
  spare processor time, and a client that fails over as [the protocol](../docs/protocol.md) says. Without those the wait has no bound,
  and an order sequenced in time executes although its outcome is late. The audit counts from the end of an outage, and does
  not upgrade binaries, which the outsider does. An outage with restarts ends when the nodes say that they are ready, and [that has a limit](bugs/L11-a-recovery-had-no-time-limit.md).
  In the compact layout the replicas that feed front ends are the witnesses, so losing two of them is an outage.
  A client that is more than `recent_output_mb` behind is served from the archives, so it waits while both snapshotters are down.
- *With TLS* it **is broken** when thousands of sessions must leave a front end at once and processors are short ([P3](bugs/P3-many-sessions-move-under-tls.md)).
- *After a loss of quorum* the backlog is due within 2 s of its return, so the venue must be able to apply all of it in that time. Clients' [windows](../docs/protocol.md#4-sending-too-much) keep it to 1.25 s of orders however long the outage was,
  and their cancels. `BoundedWaitTest` shows that for 30 s, on a venue that is nine tenths full. A session that keeps no window, or piles up cancels, is answered after the others and may be late.

**6. A version switch or rollback applies at one number on all replicas.**
- *Audit:* every feed announces it at that number, and every iceberg and replace is treated by the rules of its own number.
  Hashes agree there. Replicas that switch one record early or late are fenced. The leader is lost as each is requested.
- *Tests:* `RuleSwitchTest`, `RuleVersionsTest`, `LiveUpgradeTest`.
- *Limits:* a rollback cancels icebergs. An older binary needs a snapshot from after it.

**7. A fault costs time, never a right answer. A node with an old or empty disk catches up before it votes or answers.**
- *Audit:* all of the above under the faults. Every node comes back with no operator, none exits unasked, no client is turned
  away for good, and venue time ignores a clock that is an hour ahead.
- *Tests:* `RejoinTest`, `RejoinGuardTest`, `DamagedLogTest`, `SegmentScanTest`, `TwinTest`, `RelayFaultTest`, `StreamLogTest`, `SegmentReuseTest`,
  `PowerCutTest`, and the models in `models/`.
- *Limits:* two stale disks of three can be told from healthy ones only by a relay that has seen more (`RelayAheadTest`). With three sequencers, a reboot needs both others.
  `override` can lose acknowledged orders, and says so. If every disk that knew a [timeline](../docs/stream.md#timelines) is lost, nothing shows that it existed.
  Sequencers that are all put back to snapshots of their whole disks cannot know it. Clients that name the timeline are still told, but others may not be, so [restore by copying files](../docs/runbooks/lost-disks.md#records-that-are-lost-for-good).
  Nodes that are cut off from the sequencers cannot know that their records were given up, though nobody who knows will follow them (`TimelineTest`, `AbandonedBranchTest`, `ForkedHistoryTest`).
  The audit runs on one machine, without TLS, and cuts nodes off
  wholly or not at all.

**8. Nobody can take out money that is not there, or put a loss on a bystander, beyond the rules for deleveraging.**
- *Search:* the [search for theft](../docs/theft-search.md) plays colluding accounts against the core, and is judged by money and invariants alone.
- *Attacks:* `KnownAttacksTest` keeps [those that once worked](127-robbing-the-new-rules.md).
- *Tests:* `KnownAttacksTest`, `PricesTest`, `DeclaredFeedsTest`, `NoRiskReplicaTest`, `PriceCeilingTest`, `ListingsTest`, `TheftSearchTest`, `LiquidatorTest`. Every scenario checks conservation and solvency after
  each record, and the benchmark's checker does at the end of a run.
- *Limits:* a gap in the index is a real loss for the fund, up to a stated bound, and the bound needs liquidation to keep up.
  One price feed cannot be checked, two cannot be arbitrated, and three with one source are one. So a perpetual is refused fewer than three, unless the operator passes `--allow-fewer-feeds`.
  While a book has no quorum of feeds, or no risk replica is current, it takes only closing orders and an alert pages. A move in that time can still cost the fund, so size open interest to the fund.
  [solvency.md](../docs/solvency.md#where-this-ends) has the list. The audit does not check this promise.

**9. At up to twice the venue's capacity, and whatever one client or stranger does, every other request gets its outcome within 2 s.**
- *Tests:* `OverloadTest` and `SlowVenueTest` offer twice and three times the capacity, in simulated time, and `BoundedWaitTest` does so where a rejection costs as much as an order.
  `TwiceCapacityTest` shows that nine tenths of the capacity is still executed and that no close is shed, and `SheddingTest` has the exact limits. `JunkTest`, `HostileBytesTest` and both
  `StrangersTest`s have the hostile clients.
- *Attacks:* none may end a process, cause an election or delay an outcome by 2 s. Some delay orders by 100 to 270 ms.
- *Limits:* the audit cannot offer twice the capacity. That takes `workloads/flood.toml`, whose results belong to [performance.md](../docs/performance.md). A cancel is
  never shed, so it costs as much under overload as ever. A full link to the clients that drops packets [breaks the 2 s](bugs/O36-a-full-link-that-drops-packets.md). A flood of new connections or of TLS handshakes delays *logins*, and only a firewall can stop that.
  [journal/189](189-attacking-the-front-ends.md#what-remains) has the list.

## What the other documents promise

| Promise | In | Checked by |
|---|---|---|
| Each request has exactly one outcome, in order; every front end has the same bytes; `nextClientOrderId` is final | [protocol.md](../docs/protocol.md) | Audit |
| Overload drops nothing; a slow reader loses nothing; bad bytes close only their own connection | [protocol.md](../docs/protocol.md) | `OverloadTest`, `RequestTest`, `HostileBytesTest` |
| A front end that owes an answer speaks every 300 ms, and says when the venue is unavailable | [protocol.md](../docs/protocol.md) | `FrontEndFaultTest` |
| Wrong passwords are slowed down and lock nobody out; the newest login wins | [protocol.md](../docs/protocol.md) | `LoginTest`, `FrontEndFaultTest` |
| A flood holds back no quiet session's cancel | [protocol.md](../docs/protocol.md) | `RequestTest` |
| No session can fill the sequence with padding or with requests that are refused without charge, even by reconnecting | [protocol.md](../docs/protocol.md) | `JunkTest`. A session with no rate limit can still send well-formed requests that achieve nothing, as fast as it could trade |
| At twice capacity every request has its outcome within 2 s, the quiet hardly wait, no cancel is shed, and memory is bounded | [protocol.md](../docs/protocol.md) | `OverloadTest`, in simulated time, where a rejection costs a fifth of an order |
| Operators and price feeds never wait for a turn, and use up nobody else's | [protocol.md](../docs/protocol.md) | `OverloadTest` |
| A replica that dies, freezes or is slow delays and disconnects nobody | [front-ends.md](../docs/front-ends.md) | Audit, which allows 50 ms; `ReplicaFaultTest`, `ReplicaPairTest`, `OverloadTest`. A burst can still [overfill both replicas' rings](188-front-ends-in-the-simulation.md) if their roles are over 250 ms late |
| A restarted front end takes logins within 2 s | [front-ends.md](../docs/front-ends.md) | Audit, for orders, market data and drop copy |
| A damaged batch is not passed on; two copies that differ raise an alarm; missed output is never skipped silently | [front-ends.md](../docs/front-ends.md) | `ReplicaPairTest`, the simulation. The audit's isolated front ends do miss output |
| A role cannot hold up another, nor the core for more than 50 ms; an answer comes at its place in the output | [agreement.md](../docs/agreement.md) | `RoleThreadsTest`. **The 50 ms are not kept:** since [K31](bugs/K31-a-late-role-overfills-its-ring.md) a stuck role holds its core up once for 250 ms, or for 2 s in a replica that is no witness and has no other role |
| Snapshotters that also serve a role take turns to save | [agreement.md](../docs/agreement.md) | `SnapshotTurnsTest` |
| Conflated levels are exact, rise in number, and end with the book's last state | [market-data.md](../docs/market-data.md) | `MarketDataTest`, the checked load |
| No subscriber waits for another; strangers, logins and resumes are limited without locking anybody out | [market-data.md](../docs/market-data.md#limits) | `MarketDataTest`, `StrangersTest`, the attacks |
| A session may move between a front end's desks | [front-ends.md](../docs/front-ends.md) | `DesksTest`, the simulation's negative seeds |
| A changed password or a disabled session loses its connections, cannot log in, and gets nothing from after the change | [protocol.md](../docs/protocol.md), [market-data.md](../docs/market-data.md) | `EndedAccessTest`, `LoginTest`, `RiskTest`, `MarketDataTest`, `DropCopyTest` |
| A dead front end's sessions are ended after `gateway_timeout_ms` | [protocol.md](../docs/protocol.md) | `FrontEndFaultTest` |
| A front end that runs twice keeps both copies' sessions | [replacing a machine](../docs/runbooks/replacing-a-machine.md#if-the-old-machine-comes-back) | `TwinReplicaTest`, `FrontEndFaultTest` |
| A replaced sequencer that comes back takes no part | [sequencer.md](../docs/sequencer.md) | `TwinTest`, `models/twins.pml` |
| A removed sequencer has no say at a relay; a relay without a majority is not ready | [stream.md](../docs/stream.md#relays) | `RemovedMemberTest`, `VouchingTest`, `LostMajorityTest` |
| A replaced witness that comes back counts as one with its replacement | [replacing a machine](../docs/runbooks/replacing-a-machine.md#if-the-old-machine-comes-back) | `TwinReplicaTest` |
| An empty machine's replicas serve before its relay has the history, which it still gets in full | [stream.md](../docs/stream.md#replicas) | `EmptyMachineTest`, `DetourTest`. Not yet on separate machines |
| A restarted sequencer is not ready before it has replayed its log | [sequencer.md](../docs/maintenance.md#restarting-a-node) | `ReadinessTest` |
| A feed continues at any front end; a snapshot splices into it exactly | [market-data.md](../docs/market-data.md) | Audit; `MarketDataTest` |
| Market data, drop copy and risk stay within 2 s while a replica of theirs can be fed | [bench.md](../docs/bench.md#report) | Chaos, `LagJudgeTest`, `DropCopyClientTest` |
| FIX numbers belong to the venue, a report is never gap-filled, and each engine has a session of its own | [drop-copy.md](../docs/drop-copy.md) | Audit, `DropCopyTest`, `FirmSessionsTest` |
| A firm can see that it lacks a report, and fetch it. No venue can make an application take a report exactly once, so the firm must drop duplicates by ID and watch its report numbers | [drop-copy.md](../docs/drop-copy.md#booking-each-report-once) | `ReportRecoveryTest`, `StockEnginesTest`, `LostRejectTest` |
| Old clients keep working; no switch while a replica lacks the rules; one that meets unknown rules stops | [versions.md](../docs/versions.md) | `RequestTest`, `AdmissionTest`, `RuleVersionsTest` |
| A sequencer that lies is outvoted | [stream.md](../docs/stream.md) | `VouchingTest`, audit |
| No answer to a query is uncertified, or older than asked for | [queries.md](../docs/queries.md) | `RiskTest` |
| Every output follows from the rules; money is conserved; a liquidation proposed twice acts once | [rules.md](../docs/rules.md) | `DifferentialTest`, `ConservationTest`, `PerpetualTest` |
| The core is deterministic and total, and trading allocates nothing | [core.md](../docs/core.md) | `DeterminismTest`, `CoreFuzzTest` |
| Reading ahead changes no result; a damaged index never gives a certified wrong answer | [core.md](../docs/core.md) | `DeterminismTest`, `CoreFuzzTest`, `OrderIndexTest` |
| Every kind of node refuses a directory that another release wrote in another format | [maintenance.md](../docs/maintenance.md#restarting-a-node) | `NodeCommandTest` |
| A replica attests and serves only within half a second of the head | [agreement.md](../docs/agreement.md) | `ProgressTest` |
| A loading replica waits at most 5 s for a fresh snapshot | [agreement.md](../docs/agreement.md) | `SnapshotOnDemandTest`, for the snapshotter's side |
| History is dropped only behind two snapshots that are each held twice | [agreement.md](../docs/agreement.md) | `RetentionTest`, `AgreementTest` |
| `status` names a full disk, and blames the witnesses only when they are the cause | [a full disk](../docs/runbooks/full-disk.md) | `FullDiskTest`, which is skipped for a user who may not mount; `ReplicaStatusTest` |
| The stream is kept within `retain_mb`, as far as such snapshots and the retention period allow | [sizing.md](../docs/sizing.md#disk) | `LargeRecordsTest`, `RetentionTest` |
| It stays until its output is in two archives, and a gap in an archive is made again from it | [stream.md](../docs/stream.md#the-output-archive) | `ArchiveGapTest` |
| It is kept for the retention period, as are responses and reports; a wiped snapshotter copies those | [stream.md](../docs/storage.md#how-long-things-are-kept) | `RetentionPeriodTest`, `ShortOfDiskTest`, `ArchivedOutputTest` |
| A shortage of disk refuses orders and then halts the venue, which opens again by itself | [stream.md](../docs/storage.md#when-disks-run-short) | `DisksTest`, `FullDisksTest`, `ShortOfDiskTest` |
| A majority that knows it has lost data waits; venue time never decreases | [sequencer.md](../docs/sequencer.md) | `RejoinTest`, `VenueClockTest`, audit |
| A slow disk holds up its member only while it is slow, and little waits for it | [sequencer.md](../docs/sequencer.md) | `SlowDiskTest`, `IntakeTest`; the times are in `journal/135` |
| Another Ratis is refused at the start; a log is reopened only when nothing writes it | [sequencer.md](../docs/sequencer.md) | `RatisInternalsTest`, `ReopeningTest`, `RaftFilesTest` |
| A torn tail needs no operator, whatever its payload; other damage to a Raft log counts as lost data, and what precedes it is kept | [sequencer.md](../docs/sequencer.md) | `DamagedLogTest`, `SegmentScanTest` |
| A reused Raft segment holds only its own entries, and a bad byte among a closed one's zeros is no loss | [sequencer.md](../docs/sequencer.md) | Audit, `BlankSegmentTest`, `ReusedSegmentsTest`, `DamagedLogTest` |
| Stale bytes in a reused stream file, chunk or snapshot are never served, or taken for damage after a kill; a reader whose file is reused is told "gone" | [stream.md](../docs/stream.md) | `SegmentReuseTest`, `ChunkReuseTest`, `SnapshotStoreTest`, and [chaos that drops history](../docs/harness.md). No test checks the order of fsyncs and renames. The outsider's `full-archive` fills the archive under faults |
| Spares are bounded, and none is kept on a nearly full disk or if a backup links to it | [maintenance.md](../docs/maintenance.md#a-nodes-directory) | `SpareFilesTest`, `SegmentReuseTest` |
| An older binary can start from reused files | [CHANGELOG.md](../CHANGELOG.md), `journal/038` | By reading only |
| A sequencer's rehearsal leaves nothing behind, and voting and sequencing never wait for it | [deploying.md](../docs/deploying.md) | The first by `SequencerWarmUpTest`. The audit and chaos turn it off, so only the benchmark's faults meet it |
| A new leader gets all writers' backlogs side by side | [sequencer.md](../docs/sequencer.md) | `OutboxTest`, for one writer's window; the effect is measured in `journal/053` |
| Entries are `entry_interval_us` apart, unless one is full | [deploying.md](../docs/deploying.md) | `IntakeTest`, but not for a full one; `EntryPaceTest` for the default; the chaos runs that drop history. The audit and the simulation leave it at 0 |
| A replica's cycle ends before its output can overfill the ring, and skips nothing | `journal/108` | `FollowerTest`, the simulation. One record can still overfill it, which closes that role until it has opened afresh |
| Risk finds every account that is below maintenance, in passes that begin at least four times a second | [liquidation.md](../docs/liquidation.md) | `MarginWatchTest` compares each pass with a scan of all accounts |
| An action on a node is sequenced with its operator, also after an outage | [deploying.md](../docs/deploying.md) | `NodeActionsTest` |
| A roll never breaks a quorum; only nodes and operators with keys get in | [deploying.md](../docs/deploying.md) | `StopSafetyTest`, `LiveUpgradeTest`, `TlsTest` |
| Strangers cannot use up a node's files or keep its peers out; an admin port waits for no caller, and takes no action from another site | [security.md](../docs/security.md#limits-on-connections) | `StrangersTest`, `NewcomersTest`, `AdminServerTest` |
| A node's key does only what its roles need; keys are revoked, renewed and replaced while trading | [security.md](../docs/security.md#what-a-nodes-key-opens), [keys](../docs/runbooks/keys.md) | `StolenKeyTest`, `KeyChangeTest` |
| Only an operator's key shows a book on an admin port; a revoked key stops working at once | [monitoring.md](../docs/monitoring.md), [deploying.md](../docs/deploying.md) | `TlsTest` |
