# Journal

One entry for each decision that shaped Meridian: the problem, the options with their numbers, the choice, and what we got
wrong. An entry tells what we knew then; `docs/` tells how things are now. Start with the first three.

## The whole

- [001](001-main-job-and-target.md) The main job and the target
- [002](002-consensus-engine.md) Apache Ratis orders the sequence
- [003](003-every-replica-runs-the-core.md) Every replica runs the whole core
- [004](004-certified-output.md) Output waits for the witnesses
- [005](005-a-new-field-means-the-same-to-every-binary.md) A request from a newer client means the same to every binary
- [006](006-one-machine-at-peak.md) One machine at peak is short of processor, not of design
- [007](007-snapshots-and-what-may-be-forgotten.md) What may be forgotten, and who says so
- [008](008-the-baseline.md) The baseline
- [009](009-the-tail-at-peak.md) From a p99 of 100 ms at peak to about 9

## The sequencer

- [010](010-raft-over-our-own-links.md) Ratis talks over our own links
- [011](011-rejoin-guard.md) A restarted sequencer votes as if it held what it may have acknowledged
- [012](012-committing-one-short.md) A follower commits as soon as its own disk completes a majority
- [013](013-sequencer-state-and-repair.md) The sequencer's state lives outside Ratis, and repairs itself by replay
- [014](014-torn-or-damaged.md) A mark and the shape of the tail tell a torn write from damage
- [015](015-one-life-at-a-time.md) Only one process at a time stands for a sequencer
- [016](016-standing-again.md) The first leader's death took five times as long
- [017](017-what-a-restart-replays.md) A sequencer is ready when it has replayed its own log, and the replay stays as long as it was
- [018](018-hidden-damage-takes-a-majority.md) Damage that passes for a torn write loses an order only on a majority
- [019](019-a-detour-for-an-empty-machine.md) On an empty machine, replicas read another machine's relay until their own has caught up
- [135](135-a-window-for-a-slow-disk.md) A follower's window counts entries, and nothing waits for room under the log's lock
- [136](136-a-payload-that-looked-like-an-entry.md) A payload could make a torn tail look like lost data
- [137](137-what-we-take-from-ratis.md) What we take from inside Ratis, when a log may be reopened, and why a wiped member waits
- [138](138-promise-1-from-a-trace.md) Promise 1, from a trace of system calls

## The stream

- [020](020-relays-listen-to-every-sequencer.md) A relay listens to every sequencer, and never switches
- [021](021-the-stream-shares-a-disk-with-raft.md) The stream goes to memory first, and to disk in small steps
- [022](022-the-output-archive.md) The output archive is sorted chunks, made again by replay
- [023](023-around-the-core.md) What a replica spends around its core
- [024](024-bulk-writes-at-peak.md) At peak, the bulk writers are not what an fsync waits for
- [025](025-a-quicker-way-back.md) A returning replica has a snapshot taken for it
- [026](026-a-search-that-lost-a-race.md) A search that lost a race was taken for damage
- [027](027-where-the-memory-goes.md) Where a replica's memory goes
- [028](028-prices-do-not-end-a-lull.md) Prices do not end a lull
- [029](029-reusing-files.md) Stream files, output and snapshots are reused, not freed

## Platform and operations

- [030](030-sockets-on-the-duty-thread.md) Netty's event loop runs inside the duty cycle
- [031](031-rolling-upgrade.md) An upgrade remembers nothing
- [032](032-two-authorities.md) Two certificate authorities, and passwords for the venue
- [033](033-start-up-and-collector.md) How nodes are started
- [034](034-plain-sockets.md) Plain sockets go past Netty's channels
- [035](035-compact-headers.md) Compact object headers, and passwords that were wrong
- [036](036-what-an-order-waits-for.md) What an order waits for, stage by stage
- [037](037-seating.md) The processors are divided among the roles
- [038](038-the-raft-log-reuses-its-files.md) A busy Raft log goes round the same files
- [039](039-who-needs-the-next-processor.md) The sequencers and the sockets both wanted one more processor
- [180](180-a-small-venue-and-a-quick-start.md) A small venue, and a quick start
- [181](181-a-collector-for-front-ends.md) A collector for front ends
- [182](182-roles-in-the-tools.md) Several roles to a node, in the tools

## The core

- [040](040-state-as-sealed-rows.md) The core's state is sealed rows, hashed field by field
- [041](041-where-the-cores-time-goes.md) Where the core's time goes, and why it misses two million a second
- [042](042-making-the-core-cheaper.md) The core is a quarter cheaper, and still misses its goal
- [043](043-no-lost-price-and-no-wrapped-total.md) A lost price and an overflowing total both stop the core
- [044](044-cursors-and-an-index-for-each-account.md) Cursors and an index for each account take a third off the core
- [045](045-the-core-grows-on-another-thread.md) The core's memory is made on another thread
- [046](046-an-estimate-of-margin-with-a-doubt.md) Margin is estimated on both sides, and the doubt grows only as marks move
- [047](047-a-third-round-on-the-core.md) A third round on the core finds little, and two million a second is still missed
- [170](170-four-threads-gain-two-fifths.md) Four threads give the same bytes, but gain only two fifths, so the core keeps one
- [171](171-guess-check-and-take-back.md) A staged core can keep today's answers, by guessing and taking back
- [172](172-rings-only-for-large-accounts.md) Rings only for large accounts, and sweeps read ahead by quantity

## The reference model

- [050](050-an-independent-model.md) A second exchange, written from the rules alone
- [051](051-what-the-checker-keeps.md) Whole messages from clients, digests from the model
- [052](052-a-quicker-checker.md) A quicker checker, with a model that is still plain
- [053](053-what-a-takeover-waits-for.md) A takeover waited for cold code, and for other gateways' backlogs
- [054](054-what-a-restart-waits-for.md) What a restart waits for, and why sequencers have no archive of their classes

## The gateway

- [060](060-gateway-threads.md) The gateway's sockets get a thread of their own
- [061](061-logins-that-race.md) A stale login must not evict a newer one
- [062](062-cut-off-or-outage.md) Telling a broken gateway from a broken venue
- [063](063-overload-at-the-gateway.md) Overload must not become a storm of logins
- [064](064-warming-up.md) A replica rehearses before it serves
- [065](065-move-only-to-somewhere-better.md) Nobody moves unless somewhere else is better
- [066](066-what-a-login-costs.md) What a login costs, and what it may break
- [067](067-several-desks.md) Several desks in a gateway, and fewer gateways
- [068](068-what-a-socket-costs.md) What a socket costs, and how little of that is ours
- [187](187-holding-order-entry-to-its-promises.md) What the old tests found in the new order entry
- [189](189-attacking-the-front-ends.md) What got through when the front ends were attacked

## Risk and the feeds

- [070](070-snapshots-while-trading.md) A book's snapshot is copied in steps and patched by the feed
- [071](071-fix-numbers-in-the-sequence.md) FIX message numbers come from the sequence
- [072](072-finding-accounts-to-liquidate.md) Risk replicas scan, and rank counterparties only on demand
- [167](167-feeds-from-front-ends.md) Market data, queries and drop copy from front ends
- [168](168-conflated-levels.md) Conflated levels are the best twenty, ten times a second
- [169](169-strangers-at-the-feeds.md) Strangers at the ports for market data, queries and drop copy

## The harness

- [080](080-the-load-is-the-client-library.md) The load runs on the client library, in an open loop
- [081](081-holding-the-books-blind.md) Traffic that keeps its shape without watching the book
- [082](082-what-the-first-runs-found.md) What the first whole-cluster runs found
- [083](083-rolling-forty-nodes.md) Rolling forty nodes in three minutes
- [084](084-fences-and-catching-up-under-load.md) A sell-off, three fences and a long absence
- [085](085-a-load-without-pauses.md) A load without pauses, and only a sixth cheaper

## Faults

- [090](090-random-faults-on-real-processes.md) What random faults on real processes found
- [091](091-faults-on-separate-machines.md) Faults on separate machines
- [092](092-turns-for-a-crowded-gateway.md) A crowded gateway reads its sessions in turns
- [093](093-a-gateway-that-runs-twice.md) Of a gateway that runs twice, the earlier start stands down
- [094](094-how-much-outage-can-be-worked-off.md) How much outage can be worked off, and a sequencer that was ready too soon
- [095](095-an-empty-machine-and-half-an-hour.md) An empty machine, half an hour, and an installation
- [096](096-collapse-at-scale.md) At full scale, overload feeds itself
- [097](097-gateways-keep-together.md) Under overload, gateways keep together
- [098](098-an-outages-backlog-in-order.md) The backlog of an outage goes in the order that it was sent
- [099](099-outages-and-overload-again.md) Outages and overload on separate machines, again
- [184](184-shedding-without-folds.md) One small record for each shed order, and no folds

## Simulation and the console

- [100](100-a-simulation-in-miniature.md) The simulation runs the real classes in miniature
- [101](101-what-the-simulation-found.md) What the simulation and the fuzzers found
- [188](188-front-ends-in-the-simulation.md) Front ends in the simulation
- [102](102-a-slow-gateway-going-first.md) Letting a slow gateway's backlog go first did not help
- [103](103-a-calm-venue-is-scanned-less.md) A calm venue's margins are looked at once a second
- [105](105-the-console-has-no-server.md) The console has no server of its own
- [106](106-what-the-runbooks-found.md) Following the runbooks found two ways to be stuck
- [107](107-the-units-under-systemd.md) The units under systemd
- [108](108-a-cycle-that-overfilled-the-ring.md) A cycle could make more output than the ring holds

## The audit

- [110](110-damage-is-not-a-torn-tail.md) A Raft log that ends short of its own stream has lost data
- [111](111-ready-means-in-touch.md) A replica that hears nothing is not ready
- [112](112-an-outsiders-audit.md) An audit that shares nothing with the venue
- [113](113-an-old-password-at-a-lagging-replica.md) An old password at a lagging replica
- [114](114-caught-up-in-time.md) Caught up in time, without trusting a clock
- [115](115-stand-ins-for-a-snapshotter.md) Stand-ins for a missing snapshotter
- [116](116-actions-in-the-sequence.md) Actions on a node, in the sequence
- [117](117-replicas-that-run-twice.md) Gateways and witnesses that run twice, in the simulation
- [118](118-a-relay-that-lived-off-its-neighbour.md) A wiped relay could live off its neighbour, and nobody knew

## Money that cannot be stolen

- [120](120-margin-from-invariants.md) Margin is rebuilt from invariants, and a fill asks the account nothing
- [121](121-fractions-of-an-atom.md) Real sizes in 64 bits, by rounding once in the maker's favour
- [122](122-paying-for-requests.md) Every request is paid for, and a mass cancel visits only what it cancels
- [123](123-a-search-for-theft.md) A search for theft
- [124](124-a-model-for-the-new-rules.md) A model for the new rules, and knowing that its sequences reach them
- [125](125-a-heap-for-the-capacity.md) A heap for the venue's capacity, and traffic for the new rules
- [126](126-paying-for-junk.md) Paying for junk, and putting a session out
- [127](127-robbing-the-new-rules.md) Robbing the new rules
- [128](128-what-the-new-rules-cost.md) What the new rules cost

## Ports

- [130](130-counting-from-the-accept.md) Counting a connection from the accept
- [131](131-the-admin-port-on-netty.md) The admin port waits for no caller
- [132](132-an-attack-on-the-ports-and-through-a-session.md) An attack on the ports, and through a session

## Power cuts and slow links

- [140](140-a-snapshot-that-was-not-there-yet.md) A replica goes on looking for a snapshot while it replays
- [141](141-snapshots-in-a-busy-venue.md) A busy venue takes a snapshot about every 30 s
- [142](142-a-leader-with-a-slow-link.md) A leader with a slow link hands over
- [149](149-checking-0-2-0-under-faults.md) The promises under faults, after the new rules and formats
- [190](190-checking-the-second-design.md) The promises under faults, with front ends and shared replicas
- [191](191-the-evidence-for-the-first-design.md) The evidence for the first design: its runs, its review and its changed tests
- [192](192-the-promises-checked-from-outside.md) The promises, checked from outside while the bugs were fixed
- [193](193-following-the-runbooks.md) Following the runbooks
- [195](195-two-hundred-rounds-of-faults.md) Two hundred rounds of random faults on real processes
- [198](198-the-promises-checked-again.md) The promises, checked again
- [199](199-the-promises-checked-a-third-time.md) The promises, checked a third time
- [200](200-the-promises-checked-after-the-fixes.md) The promises, checked after the fixes
- [201](201-margin-feeds-and-foreign-disks.md) The promises, checked with margin, three feeds and foreign disks
- [202](202-the-promises-checked-at-the-close.md) The promises, checked at the close
- [203](203-an-hour-with-faults.md) An hour with faults

## Relays, retention and diagnosis

- [144](144-which-sequencers-a-relay-counts.md) Which sequencers a relay counts
- [145](145-retention-in-bytes.md) Retention in bytes
- [146](146-status-names-the-cause.md) `status` names the cause

## Replicas with several roles

- [160](160-where-sockets-roles-and-cores-belong.md) Sockets in front ends, roles on threads, and five copies of the core
- [161](161-credits-turns-and-shedding.md) Credits, turns and shedding
- [162](162-who-certifies-responses.md) Certifying at the front end is quicker at a moderate load, and is not shown to be at a high one
- [163](163-the-first-designs-figures.md) The first design's figures
- [164](164-a-replicas-threads.md) A replica has a thread for its core, one for agreement, and one for each role
- [165](165-taking-turns-to-save.md) Snapshotters that also serve take turns, and stop only to copy
- [166](166-the-liquidator-looks.md) The liquidator decides on its own thread, and still reads on the core's

## The benchmark

- [150](150-the-benchmarks-new-contract.md) Checking an audience, judging lag, and timing the core alone
- [152](152-the-first-design-on-the-new-workloads.md) The first design fails the new workloads
- [185](185-what-is-left-in-the-load.md) The load stalls in the compiler, and its cost is the kernel's

## The repository

- [151](151-the-tree.md) A tree that reads like the picture, and clients without the server

## Ending the known bugs

- [210](210-timelines.md) History has an identity
- [211](211-clients-and-lost-history.md) Telling clients that history was lost
- [212](212-old-history-is-fetched-later.md) An emptied sequencer fetches old history after it has rejoined
- [215](215-venue-time.md) Venue time runs slow, and never stands still
- [217](217-our-own-elections.md) We hold elections and handovers ourselves
- [225](225-keeping-output-for-a-stated-time.md) Keeping output for a stated time
- [226](226-judging-files-by-timeline.md) Judging a replica's files by timeline
- [230](230-a-fix-session-for-each-engine.md) A FIX session for each engine, and report numbers
- [231](231-resuming-fix-after-lost-history.md) Resuming a FIX session after lost history
- [235](235-what-makes-two-transfers-the-same.md) What makes two transfers the same
- [240](240-declared-price-feeds.md) Declared price feeds, and a gate on risk
- [340](340-clients-that-name-no-timeline.md) Clients that name no timeline

## Upgrades

- [227](227-a-way-past-a-poisoned-record.md) A way past a poisoned record
- [228](228-a-scratch-release.md) Proving an upgrade before there is a next release
- [245](245-migrating-with-the-old-jars.md) Migrating with the old release's jars
- [246](246-one-cluster-version.md) One cluster version
- [370](370-what-a-release-must-already-tolerate.md) What a release must already tolerate
- [371](371-a-commit-in-the-changelog-freezes-a-release.md) A commit in the changelog freezes a release

## Carrying the crash, and short waits

- [218](218-a-quicker-failover.md) A dead leader is noticed in milliseconds, but the goals for a failover are missed
- [220](220-tls-on-plain-sockets.md) TLS is a layer of the link, with BoringSSL
- [247](247-no-timers-on-the-order-path.md) No timers on the order path
- [248](248-witnesses-stay-behind-the-relays.md) Witnesses stay behind the relays, and the replica still certifies
- [250](250-a-benchmark-that-can-be-missed.md) A benchmark that can be missed
- [251](251-risk-keeps-up-by-doing-less.md) Risk keeps up by doing less
- [252](252-the-output-of-a-crash.md) The output of a crash
- [253](253-following-the-bottleneck.md) Following the bottleneck
- [254](254-rehearsing-a-crash.md) Rehearsing a crash
- [275](275-the-figures-of-the-first-release.md) The figures of release 0.2.0
- [280](280-a-leaner-core.md) A leaner core
- [281](281-snapshots-without-a-stop.md) Snapshots without a stop
- [282](282-a-footprint-that-follows-holdings.md) A footprint that follows holdings, and the allowance for sweeps
- [290](290-one-rule-of-admission.md) One rule of admission
- [291](291-storms-of-connections.md) Storms of connections
- [292](292-what-is-left-in-a-desk.md) What is left in a desk's processor time
- [330](330-the-replicas-thread-publishes.md) The replica's own thread publishes
- [331](331-packing-the-archive.md) The archive packs its messages as differences
- [332](332-what-each-stage-of-output-costs.md) What each stage of output costs
- [350](350-a-log-of-our-own-under-ratis.md) Ratis gets a log of our own, over the same files
- [310](310-where-the-gap-to-the-prototype-lies.md) Where the gap to the prototype lies
- [320](320-the-core-calls-its-own-roll.md) The core calls its own roll
- [321](321-risk-keeps-its-own-copy.md) Risk keeps its own copy
- [322](322-proposing-only-what-can-close.md) Proposing only what can close
- [323](323-single-records-among-a-million-accounts.md) Single records among a million accounts
- [324](324-a-seed-that-failed-once.md) A seed that failed once
- [341](341-what-a-desk-can-save.md) What a desk can save
- [342](342-latency-is-no-queue.md) Latency is no queue
- [343](343-tls-and-standbys.md) What TLS costs, and why standbys stay
- [344](344-twice-the-capacity-on-real-processes.md) Twice the capacity, on real processes
- [351](351-what-the-sequencers-cost.md) What the sequencers cost under load and when idle
- [352](352-failovers-and-restarts.md) A takeover takes about 15 ms, and a restart is mostly the JVM's
- [360](360-the-whole-venue.md) The whole venue, measured early
- [361](361-no-full-collection-in-a-rush.md) No full collection in a rush
- [362](362-the-figures-before-the-second-round-of-speed.md) The figures before the second round of speed

## Backups

- [372](372-backups.md) Backups

## History and the web

- [232](232-the-history-role.md) A history role that nobody waits for
- [233](233-the-web-server-is-a-client.md) The web server is a client of the venue
- [390](390-one-fix-session-layer.md) One FIX session layer

## Release 0.4.0: orders, controls, the web, FIX, a standby and separate machines

- [325](325-rules-for-stops-quotes-and-auctions.md) Rules for stops, tags, amendments, quotes and auctions
- [373](373-no-standby-site-in-0-3-0.md) No standby site in 0.3.0
- [400](400-version-4-on-the-wire.md) Version 4 on the wire
- [401](401-mass-quotes.md) Mass quotes
- [402](402-void-orders.md) Protection, timers and expiry: void at once, cancelled at a pace
- [403](403-from-the-real-release.md) Upgrading from the real 0.3.0
- [410](410-follow-up-work.md) Follow-up work, and where an order's new attributes live
- [411](411-stops-and-pairs.md) Stops and pairs
- [412](412-auctions.md) Auctions
- [415](415-rings-only-where-they-pay.md) Rings only where they pay, and what version 4 cost
- [420](420-a-key-is-a-session.md) An API key is a session
- [421](421-where-tags-live.md) Where tags live, and for how long
- [422](422-a-new-tick-moves-no-order.md) A new tick moves no order
- [430](430-the-model-of-version-4.md) The model of cluster version 4
- [431](431-the-new-rules-read-as-a-thief.md) The new rules, read as a thief
- [440](440-web-servers-take-turns-at-a-key.md) Web servers take turns at a key's session
- [441](441-following-an-account.md) Following an account
- [442](442-pages-of-an-accounts-history.md) Pages of an account's history
- [443](443-orders-among-ten-thousand-subscribers.md) Orders among ten thousand subscribers
- [450](450-fix-order-entry.md) FIX order entry
- [451](451-a-flood-of-fix-orders.md) A flood of FIX orders
- [452](452-roles-tiers-and-sub-accounts.md) Staff roles, fee tiers and sub-accounts
- [460](460-a-hot-standby-site.md) A hot standby site in the same cluster
- [461](461-which-site-is-the-venue.md) Which site is the venue
- [462](462-a-move-over-a-long-link.md) A move over a long link
- [463](463-zones-in-the-client.md) Zones in the client, and spreading out again
- [470](470-taking-thirteen-fixes-out-again.md) Taking thirteen fixes out again
- [471](471-checking-cluster-version-4-from-outside.md) Checking cluster version 4 from outside
- [472](472-runs-of-the-check-of-version-4.md) Runs of the check of version 4
- [480](480-the-target-on-separate-machines.md) The target on separate machines
- [481](481-a-cheaper-risk-replica.md) A cheaper risk replica, and waiting for the slower one
- [482](482-figures-of-0-4-0-on-one-machine.md) Figures of 0.4.0 on one machine
- [483](483-release-0-2-0-on-separate-machines.md) What gave way on separate machines in release 0.2.0

## Twice the peak, and the manual

- [000](000-what-others-have-built.md) What others have built
- [500](500-a-frozen-book.md) An order that sets an auction's price trades at it
- [501](501-flat-memory.md) A replica's state lies at flat addresses
- [502](502-what-is-left-in-the-deciding-thread.md) What the deciding thread gained, and what is left
- [510](510-tags-are-kept-for-two-minutes.md) Tags are kept for two minutes
- [511](511-a-risk-role-without-garbage.md) A risk role without garbage
- [512](512-compiling-a-replica-in-small-pieces.md) Compiling a replica in small pieces
- [513](513-why-a-risk-replica-fell-behind.md) Why a risk replica still fell behind, and when orders wait for it
- [520](520-an-orders-name-in-every-view.md) An order's name in every view
- [521](521-catching-up.md) Readers that fall behind
- [522](522-the-cost-of-output.md) What output costs, and what did not cut it
- [523](523-two-silent-front-ends.md) Two silent front ends
- [524](524-fix-orders-on-a-quiet-machine.md) FIX orders on a quiet machine
- [530](530-a-signed-request-acts-once.md) A signed request acts once
- [531](531-getting-past-a-lost-zone.md) Getting past a lost zone
- [532](532-the-floor-of-a-request.md) The floor of a request, and what was above it
- [533](533-where-tls-went.md) Where TLS's time went
- [534](534-slow-desks-warn-sooner.md) Slow desks warn sooner
- [540](540-seven-hops.md) On separate machines, an order's time is mostly its seven hops
- [541](541-fewer-entries.md) Fewer entries save over a processor, and cost little time
- [542](542-a-silence-widens-the-window.md) A silence after a calm widens a desk's window
- [550](550-what-a-planned-restart-costs.md) What a planned restart costs
- [551](551-rolling-on-machines-without-ssh.md) Rolling on machines that nobody can reach
- [552](552-the-builds-critical-path.md) The build's critical path
- [553](553-adding-a-standby-and-cutting-a-release.md) Two procedures that had never been followed
- [560](560-web-ids-name-their-timeline.md) The web API after a loss of history
- [561](561-the-manual.md) A manual for strangers
- [562](562-one-thread-was-the-ceiling.md) One thread is the ceiling, and every process has one
- [563](563-a-crash-at-twice-the-peak.md) The next target: a crash at twice the peak
- [571](571-which-test-showed-which-promise.md) Which test showed which promise
- [580](580-the-target-again.md) The target on separate machines, again
- [514](514-the-crash-on-one-machine.md) The crash on one machine
- [581](581-the-figures-of-0-3-0-on-one-machine.md) The figures of 0.3.0 on one machine
- [570](570-checking-while-the-hot-paths-were-rewritten.md) Checking the promises while the hot paths were rewritten
- [572](572-runs-of-the-closing-check.md) Runs of the closing check
- [600](600-tests-that-share-a-machine.md) Tests that share a machine
- [601](601-where-the-builds-time-goes.md) Where the build's time goes
- [610](610-override-asks-the-relays.md) `override` asks the relays first
- [611](611-what-is-left-of-the-short-waits.md) Entries stay spaced, and four goals for short waits stay missed
- [620](620-dialling-a-lost-zone.md) Dialling a lost zone
- [621](621-a-window-after-an-outage.md) A desk's window after an outage
- [622](622-a-failover-under-tls.md) A failover under TLS
- [630](630-request-ends-are-bounded.md) Restarts cannot grow the state without bound
- [631](631-the-prefetch-instruction.md) The prefetch instruction gains 7%, and stays out
- [632](632-what-reading-ahead-cannot-gain.md) What else was tried for the deciding thread
- [640](640-two-tests-that-failed-by-chance.md) Two tests of upgrades that failed by chance
- [641](641-the-full-upgrade-at-peak.md) The full upgrade at peak, and a check that could not finish
- [642](642-what-a-cut-changes.md) What cutting a release changes in the build
- [650](650-liquidation-waits-for-bids.md) Liquidation waits for bids
- [651](651-why-the-feeds-fell-behind.md) Why the feeds fell behind, and a risk replica that returns
- [652](652-an-hour-with-the-default-retention.md) An hour with the default retention
- [653](653-five-more-workloads-on-one-machine.md) Five more workloads on one machine
- [654](654-levels-in-one-answer.md) A side's levels in one answer
- [670](670-the-other-runbooks-followed.md) The other runbooks, followed
- [680](680-the-target-on-the-release.md) The target on release 0.4.0
- [675](675-the-rules-for-a-stranger.md) The rules for a stranger
- [681](681-a-build-beside-other-work.md) A build beside other work
- [682](682-the-closing-check-in-short.md) The closing check of 0.4.0, in short

## The build, and the check of the promises

- [204](204-a-quick-build.md) A quicker build
- [300](300-the-check-of-release-0-3-0.md) The check of release 0.3.0
- [301](301-runs-of-the-outsider-for-0-3-0.md) Runs of the outsider for 0.3.0
- [380](380-the-check-before-release-0-3-0.md) The check before release 0.3.0
- [382](382-faults-of-the-first-design.md) Faults of the first design
- [383](383-results-of-the-promises-before-0-3-0.md) Results of the promises before 0.3.0
- [381](381-runs-before-release-0-3-0.md) Runs before release 0.3.0
- [590](590-the-manual-followed-from-scratch.md) The manual, followed from scratch

## Correctness after 0.4.0

- [700](700-an-old-history-never-wins.md) An old history never wins
- [710](710-what-a-backup-believes.md) What a backup believes
- [720](720-mending-the-history.md) Mending the history in place
- [740](740-keeping-tags-for-a-stalled-client.md) Keeping tags for a client that has stalled
- [741](741-one-rule-for-lost-history.md) One rule for telling clients of lost history
- [730](730-web-parameters-and-outcomes.md) The web API's parameters and outcomes
- [731](731-telling-a-web-key-of-a-loss.md) Telling a web key of a loss
- [750](750-expiry-while-an-auction-closes.md) An order that expires while its auction closes
- [765](765-what-shows-that-records-are-gone.md) What shows that records are gone
- [770](770-two-tables-of-faults.md) Two tables of faults for the operator's tools
- [760](760-bridging-a-gap.md) Bridging a front end's gap
- [775](775-what-the-venue-owes.md) What the venue owes, and whether credit would bound it
- [780](780-lines-for-deleveraging.md) Lines for deleveraging
- [800](800-testing-the-engine-behind-a-doubtful-reset.md) Testing the engine behind a doubtful reset
- [785](785-a-window-that-follows-the-debt.md) A window that follows the debt
- [786](786-a-quicker-move.md) A quicker move
- [790](790-telling-a-reader-that-it-is-behind.md) Telling a reader that it is behind
- [791](791-a-late-roles-output-waits.md) A late role's output waits, and the core does not
- [801](801-a-secret-in-the-passwords-hashes.md) A secret in the passwords' hashes
- [802](802-answers-that-depend-on-what-the-venue-cannot-see.md) Answers that depend on what the venue cannot see
- [840](840-every-first-reproduction-again.md) Every first reproduction, run again
- [850](850-leads-left-at-0.5.0.md) Leads that were left at 0.5.0

## Release 0.6.0

- [851](851-removing-the-unsafe-ways.md) Unsafe ways are removed, and doubt is not called a loss
- [860](860-tags-on-pages.md) Ended tags lie on pages, and a rejection takes its tag
- [870](870-where-the-core-and-the-model-parted.md) Where the core and the model parted
- [880](880-no-debt-by-rounding.md) No debt by rounding
- [881](881-one-ranking-of-the-orders-that-make-way.md) One ranking of the orders that make way
- [882](882-the-widest-price-that-an-account-can-afford.md) The widest price that an account can afford
- [890](890-fix-delivery-by-receipts.md) FIX delivery goes by receipts
- [891](891-an-engines-clock-by-round-trips.md) An engine's clock is judged by round trips alone
- [900](900-where-a-record-ends.md) Where a record ends
- [901](901-keys-share-a-connection-for-queries.md) Keys share a connection for queries
- [902](902-totals-of-an-orders-fills.md) Totals of an order's fills
- [910](910-the-arbiter-is-a-voter.md) The arbiter is a voter, and there is no lease
- [911](911-a-bounded-loss.md) A bounded loss for sites that are far apart
- [930](930-a-restored-venue-waits-for-its-operator.md) A restored venue waits for its operator
- [931](931-doubtful-clocks-hold-the-books.md) Doubtful clocks hold the books
- [932](932-who-knows-better.md) Who knows better than an old disk
- [940](940-key-identifiers-without-a-new-authority.md) Key identifiers without a new authority
- [941](941-starting-a-key-update.md) Starting a KeyUpdate
- [942](942-what-the-banner-knows.md) What the console's banner knows
- [950](950-rules-for-a-core-in-lanes.md) Rules for a core in lanes
- [960](960-raft-as-one-state-machine.md) Raft as one state machine
- [970](970-leads-after-the-mends-of-version-6.md) Leads after the mends of version 6
- [1000](1000-the-age-of-a-resent-order.md) The age of a resent order
- [1010](1010-lanes-under-unchanged-rules.md) Lanes under unchanged rules
- [1030](1030-isolated-positions-are-pools.md) An isolated position is a pool within the balance
- [1031](1031-stops-that-belong-to-something.md) Stops that belong to an order or a position, and stops that trail
- [1032](1032-fractional-fees-as-discounts.md) A fraction of a basis point is a discount from a whole one
- [1033](1033-the-calls-of-trading-bots.md) The calls of trading bots
- [1040](1040-the-sequencer-runs-its-own-raft.md) The sequencer runs its own Raft
- [1041](1041-a-frozen-leader-is-noticed-sooner.md) A frozen leader could be noticed sooner
- [1060](1060-independent-checks-of-the-consensus.md) Independent checks of the consensus
- [1070](1070-front-ends-compare-chain-values.md) Front ends compare the witnesses' chain values
- [1071](1071-an-idle-core-publishes.md) An idle core publishes a small batch itself
- [1072](1072-witnesses-still-read-relays.md) Witnesses still read the relays, which are not paced
- [1073](1073-where-a-failover-waits.md) Where a failover waits
- [1090](1090-sessions-share-a-connection.md) Sessions share a connection
- [1091](1091-the-web-and-fix-on-shared-connections.md) The web server and FIX on shared connections
- [1110](1110-what-limits-a-crash-on-one-machine.md) What limits a crash on one machine
- [1130](1130-a-host-that-withholds-the-processors.md) A host that withholds the processors
- [1131](1131-leads-after-the-new-consensus.md) Leads after the new consensus, shared connections and attached stops
- [1140](1140-loading-from-csv.md) Loading from CSV
- [1141](1141-a-back-office-that-stores-nothing.md) A back office that stores nothing
- [1142](1142-reversals-and-busts.md) Reversing a deposit and busting a trade: a design
- [1200](1200-five-minutes-whatever-the-load.md) A tag lasts five minutes, whatever the load
- [1201](1201-promises-in-their-released-words.md) Promises in their released words
- [1202](1202-why-market-data-stayed-behind.md) Why market data stayed behind
- [1203](1203-one-command-to-recover.md) One command to recover
- [1204](1204-depth-and-trades-over-websockets.md) Depth and trades over WebSockets
- [1280](1280-where-the-targets-time-goes.md) Where the target's time goes
- [1340](1340-tests-that-failed-by-chance.md) Tests that failed by chance
- [1341](1341-a-second-reading.md) What a second reading found in the newest changes
- [1480](1480-tiers-of-tests.md) Tiers of tests
- [1481](1481-more-tests-that-failed-by-chance.md) More tests that failed by chance
- [1500](1500-three-modules-and-one-repair.md) Three modules, one repair and the long files
- [1501](1501-one-driver-from-outside.md) One driver from outside
- [1502](1502-what-an-idle-venue-does.md) What an idle venue does
- [1520](1520-a-shorter-manual.md) A shorter manual
- [1530](1530-a-newcomer-follows-the-runbooks.md) A newcomer follows the runbooks
- [1420](1420-the-targets-last-runs.md) Where the target's time goes on the last design
- [1421](1421-duplicate-proposals.md) Keeping back proposals that another replica has made
- [1422](1422-what-sheds-on-one-machine.md) What sheds on one machine, and whether the new admission executes less
- [1423](1423-earlier-figures.md) The page of figures before it was cut to the current ones
- [1450](1450-a-testers-trial-of-the-back-office.md) A tester's trial of the back office
- [1440](1440-checking-0-6-0-under-faults.md) Checking 0.6.0 under faults
- [1460](1460-a-memory-that-web-servers-share.md) The web servers share a memory at the ports for market data
- [1461](1461-tags-in-mapped-files.md) Tags in mapped files
- [1462](1462-every-reproduction-before-0.6.0.md) Every reproduction, run before 0.6.0
- [1220](1220-one-thread-and-lanes-again.md) One thread, and lanes again
- [1221](1221-reading-ahead-for-every-interface.md) Reading ahead for every interface
- [1400](1400-small-steps-on-the-deciding-thread.md) Small steps on the deciding thread
- [1240](1240-a-backstop.md) A backstop between the book and deleveraging
- [1241](1241-two-invariants-restored.md) Two invariants restored
- [1242](1242-corrections-as-built.md) Reversals and busts as built
- [1243](1243-two-stops-for-one-part.md) Two stops for one part of a position
- [1244](1244-a-feed-in-two-programs.md) A price feed in two programs
- [1281](1281-one-layout-for-all-links.md) The feed is laid out once for all links
- [1282](1282-copying-a-snapshot-quietly.md) Copying a snapshot disturbs a witness less
- [1300](1300-the-web-server-on-the-sessions-threads.md) The web server on the sessions' threads, and what each interface now carries
- [1320](1320-packing-the-history.md) Packing the history
- [1321](1321-one-batch-on-several-connections.md) One batch on several connections
- [1260](1260-where-late-requests-wait.md) Where late requests wait in a crash
- [1261](1261-a-window-from-measured-queues.md) A window from measured queues

## Release 0.7.0

- [1590](1590-the-model-of-version-7.md) The model of version 7 was written from the rules alone
- [1591](1591-tests-on-withheld-processors.md) Tests on withheld processors
- [1592](1592-what-version-7-costs-a-plain-order.md) What version 7 costs a plain order
- [1600](1600-one-history-for-the-plan-and-the-promotion.md) One history for the plan and the promotion
- [1601](1601-two-sites-both-vote.md) Two sites both vote
- [1602](1602-a-loss-that-is-proved-late.md) A loss that is proved late
- [1620](1620-what-a-close-may-spend.md) What a close may spend
- [1621](1621-a-positions-own-margin.md) An isolated position's own margin
- [1622](1622-stops-that-outlast-a-record.md) Stops that outlast a record
- [1623](1623-corrections-that-make-no-money.md) Corrections that make no money
- [1640](1640-one-timeline-for-each-request.md) One timeline for each request of the back office
- [1641](1641-final-refusals-and-held-money.md) Final refusals, and held money
- [1660](1660-rejections-that-hold.md) Rejections that hold
- [1661](1661-the-order-of-a-records-events.md) The order of a record's events
- [1680](1680-admission-waits-for-the-spare-witness.md) Admission waits for the spare witness
- [1681](1681-long-lists-of-orders.md) Long lists of orders in the web server
- [1700](1700-the-outsider-under-version-7.md) The outsider under cluster version 7
- [1800](1800-one-risk-replica-leads.md) One risk replica leads, and all read ahead of their cores
- [1801](1801-what-a-risk-replica-costs.md) What a risk replica's deciding thread costs beyond a witness's
- [1810](1810-the-deciding-thread-to-a-tenth-of-a-percent.md) The deciding thread, to a tenth of a percent
- [1820](1820-a-withdrawal-without-a-stop.md) A withdrawal without a stop
- [1821](1821-the-largest-holders-by-blocks.md) The largest holders, block by block
- [1822](1822-fresh-pages.md) Most stops of 5 ms were fresh pages
- [1830](1830-the-peak-by-the-web-on-one-machine.md) The peak by the web and FIX on one machine
- [1831](1831-fix-and-the-web-in-an-overload.md) Why FIX and the web waited longer than the venue in an overload
- [1840](1840-the-history-in-a-crash.md) The history in a crash
- [1850](1850-where-a-lost-zones-sessions-wait.md) Where a lost zone's sessions wait
- [1851](1851-the-crash-on-one-machine-again.md) The crash on one machine, and processors for the deciding threads
- [1880](1880-the-target-after-the-loop.md) The target, once the loop of stale proposals is ended

## Bugs

One page for each bug, in [bugs/](bugs): how it was found, how it showed, its cause, the fix, its test and what the fix cost. IDs with one cause share a page.

### Open

- [WA1](bugs/WA1-a-run-of-the-web-peak-had-wrong-answers.md) One run of the peak by the web had wrong answers
- [UQ7](bugs/UQ7-the-first-reset-repeats-every-report.md) The first reset under version 6 repeats every report
- [UL7](bugs/UL7-an-old-site-with-the-arbiter-trades-on.md) An old site that still reaches the arbiter trades on
- [UL46](bugs/UL46-lost-changes-of-access-can-be-used.md) Access that was taken away in lost records can be used before `confirm-access`
- [LM6](bugs/LM6-waiting-risk-replicas-fill-the-disks.md) Risk replicas that wait for room fill the disks further
- [LM2](bugs/LM2-fix-heartbeats-fill-a-halted-venues-disks.md) FIX heartbeats fill a halted venue's disks
- [TS7](bugs/TS7-a-bust-shows-a-balance-that-never-was.md) A bust shows a running balance that never was
- [D23](bugs/D23-a-cold-venue-on-full-processors-is-late.md) A venue that starts cold on too few processors is late, with a fault or without
- [K30](bugs/K30-a-follower-that-has-just-come-back.md) If the leader dies just after a follower has come back, orders wait until that follower has caught up
- [K39](bugs/K39-never-run-on-this-design.md) Much has never been run on this design
- [O36](bugs/O36-a-full-link-that-drops-packets.md) A full link to the clients that drops packets makes outcomes late
- [P11](bugs/P11-no-leader-just-after-an-admission.md) When the leader died just as a newcomer was admitted, the other three once elected nobody until it came back
- [P16](bugs/P16-the-last-machine-sends-its-clients-away.md) The last front end closes its connections when both other machines are dead
- [P17](bugs/P17-a-replicas-pause-was-noticed.md) On full processors, traders noticed a replica's pause
- [X29](bugs/X29-nodes-that-never-became-ready.md) In a few starved runs, a node never became ready
- [X34](bugs/X34-backups-hold-quick-hashes.md) Backups and nodes' directories hold quick hashes of traders' passwords
- [X38](bugs/X38-the-backlog-after-an-outage-is-late.md) The backlog after an outage is late
- [X42](bugs/X42-two-silent-addresses-delay-a-stock-engine.md) Two silent addresses make a stock engine's drop copy late
- [X44](bugs/X44-tests-that-failed-once.md) Some tests have failed once on a starved machine
- [CY2](bugs/CY2-an-old-web-server-and-a-new-reason.md) A web server of 0.4.0 cannot read a reason of version 5

### Partly fixed

- [X11](bugs/X11-a-client-without-a-timeline-is-told-of-a-loss.md) A client that names no timeline is told of a loss that it has not had
- [WE7](bugs/WE7-ccxt-called-a-resent-batchs-live-orders-rejected.md) ccxt called the live orders of a resent batch rejected
- [UL40](bugs/UL40-a-large-cancel-all-had-to-be-repeated.md) A very large spot `cancel-all` had to be repeated
- [UL38](bugs/UL38-a-starved-web-server-refused-cancels.md) A starved web server refused cancels
- [UL23](bugs/UL23-a-step-of-a-fix-engines-clock-let-an-order-execute-late.md) A step of a FIX engine's clock let an order execute late
- [UL113](bugs/UL113-faults-were-played-with-one-price-feed.md) Faults were played with one price feed
- [UL109](bugs/UL109-the-outsider-allowed-too-many-repeats.md) The outsider allowed FIX repeats that the manual does not
- [U20](bugs/U20-a-spreadsheets-reference-paid-again.md) A reference that a spreadsheet had changed paid again
- [P20](bugs/P20-a-front-end-with-keys-starts-too-slowly.md) A front end can take over 2 s to start, above all with keys
- [CC4](bugs/CC4-recover-promised-records-that-could-not-be-put-back.md) `recover` promised records that could not be put back
- [BK10](bugs/BK10-a-second-loss-refused-the-way-back.md) After a second loss, the documented way back was refused
- [X25](bugs/X25-resuming-waits-for-the-archive.md) A session that resumes from far back can wait for the archive
- [X37](bugs/X37-a-lost-zone-in-an-overload.md) Losing a zone in an overload makes orders late
- [X39](bugs/X39-feeds-fall-behind-in-a-crash.md) Market data and drop copy fall behind in a crash
- [X41](bugs/X41-a-starved-roll-is-late.md) A roll is late under TLS, or on starved processors
- [C1, C3, K26, K27](bugs/C1-the-workloads-at-full-size-were-late.md) At full size, overloads and failovers gave waits of up to 13 s
- [C2, P19](bugs/C2-risk-replicas-fall-behind.md) Risk replicas fall over 2 s behind in a falling market, and then liquidated nothing
- [C5](bugs/C5-two-witnesses-out-at-once.md) With two of three witnesses out at once, trading stops until one has caught up
- [F12](bugs/F12-parallel-guesses.md) the limit of one wrong password a second did not hold over parallel connections
- [K17](bugs/K17-strangers-displaced-honest-logins.md) Strangers could delay or displace honest logins
- [K18](bugs/K18-open-interest-can-be-squatted-on.md) A hedged pair can fill a book's limit of open interest, and keep others from opening positions
- [K22](bugs/K22-a-reboot-while-another-is-dead.md) With one sequencer of three dead, rebooting the machine of another stops trading until an operator acts, and a wiped one leaves no margin while it catches up
- [K37](bugs/K37-pauses-of-the-whole-venue.md) Several things pause the whole venue, and sessions never return to a restarted front end
- [L16](bugs/L16-checks-admitted-as-weaker.md) Five checks that journal 191 admits were made weaker
- [O7, O14, P5, K29, L3](bugs/O7-waits-had-no-bound.md) Waits grew for as long as an overload or an outage lasted
- [O22](bugs/O22-a-stall-restarted-cancel-on-disconnect.md) A short stall began a dead front end's three seconds again
- [O26](bugs/O26-a-tls-goodbye-did-not-cancel-orders.md) Under TLS an orderly close did not cancel a session's orders
- [P3, K28](bugs/P3-many-sessions-move-under-tls.md) Under TLS, thousands of sessions cannot all move within 2 s
- [R1](bugs/R1-two-lost-disks-lose-the-venue.md) Losing the two snapshotters' disks lost the venue, although three witnesses held its state
- [R3](bugs/R3-a-wrong-fill-from-the-archive.md) A bit that flipped in a snapshotter's memory reached a client as a wrong fill
- [RC6](bugs/RC6-deadline-passed-before-the-deadline.md) An order got `DeadlinePassed` before its deadline
- [RC7](bugs/RC7-a-resend-after-two-minutes-filled-again.md) A resend after two minutes was filled again
- [TG3](bugs/TG3-a-resent-order-got-a-new-deadline.md) A resent order without a deadline could execute at any age
- [X3](bugs/X3-old-disks-passed-for-a-restart.md) Old disks passed for a harmless restart
- [X21](bugs/X21-stalls-of-25-seconds.md) The venue twice stalled for about 25 s on a starved machine
- [X24](bugs/X24-a-poisoned-record-needs-witnesses-that-threw.md) A poisoned record could not be rejected if most witnesses died before they threw
- [SK1](bugs/SK1-programs-that-shared-a-key-shared-a-notice.md) Programs that shared a key shared one notice of lost history
- [X32](bugs/X32-an-auth-can-be-replayed.md) A WebSocket's `auth` can be replayed
- [X33](bugs/X33-floods-delay-logins.md) Floods of connections delay logins
- [X35](bugs/X35-a-parents-block-left-its-sub-accounts-free.md) A parent's block left its sub-accounts free
- [X40](bugs/X40-closing-orders-are-shed.md) Closing orders are shed beyond capacity
- [Z9](bugs/Z9-a-halted-book-refused-cancels.md) A halted book refused single cancels
- [RR1](bugs/RR1-a-private-stream-is-silently-behind.md) An account's WebSocket stream could be behind without limit, and said nothing
- [KD2](bugs/KD2-the-new-column-waited-behind-a-dump.md) The history's new column waited behind a dump, and blocked every reader
- [X30](bugs/X30-a-gap-at-a-front-end-for-feeds.md) A front end for feeds once had a gap, and sent its subscribers away
- [L1](bugs/L1-a-move-takes-five-round-trips.md) Two tests of slow front ends had been weakened, and one still cannot have its old limit

### Fixed

- [UQ6](bugs/UQ6-an-old-front-end-repeats-fills-unmarked.md) A front end of 0.5.0 repeats fills unmarked
- [UQ5](bugs/UQ5-a-rollback-takes-possresend-off.md) A rollback takes PossResend off repeated fills
- [UL4](bugs/UL4-a-rejected-report-may-never-be-repeated.md) A FIX report that the engine rejected may never be repeated
- [UL31](bugs/UL31-a-resend-by-an-old-binary-lacks-a-tag.md) After a rollback to 0.5.0, a resent FIX report lacks tag 378
- [UL26](bugs/UL26-a-stop-loss-can-cancel-both-sides.md) A stop-loss can cancel a large account's orders on both sides
- [UL24](bugs/UL24-an-old-timeline-passes-for-a-loss.md) An old timeline passes for a loss
- [M12](bugs/M12-one-wrong-feed-of-three.md) One wrong price feed of three could set the mark, or stop liquidation
- [LZ2](bugs/LZ2-desks-held-up-a-lost-zones-sessions.md) In an overload, the desks held up a lost zone's sessions
- [LZ1](bugs/LZ1-logins-waited-for-readings-of-books.md) After the loss of a zone, each login waited for a reading of a book
- [CG5](bugs/CG5-the-next-order-of-a-batch-passed-for-a-parent.md) The next order of a batch passed for a stop's parent
- [CG4](bugs/CG4-a-session-that-sent-bursts-was-late-for-ever.md) After a stall, a session that sent bursts was late for ever
- [CG3](bugs/CG3-an-amendment-looked-for-an-order-that-still-waited.md) An amendment looked for an order that had not been sent yet
- [CG2](bugs/CG2-pipelined-orders-were-carried-out-and-not-answered.md) Pipelined orders were carried out and not answered
- [CG1](bugs/CG1-a-long-backlog-outlasted-the-date-of-a-stall.md) A long backlog outlasted the date of a stall
- [CE8](bugs/CE8-a-busted-close-makes-the-rest-pay.md) A busted close makes the rest of the account pay an isolated loss
- [CD5](bugs/CD5-a-partial-stop-resent-in-a-stall-closed-twice.md) A partial stop that was resent during a stall closed twice
- [CB4](bugs/CB4-a-rejected-orders-stops-show-as-cancelled.md) A rejected order's stops show as cancelled
- [CF4](bugs/CF4-with-keys-a-move-ignored-full-disks.md) With keys, a move still ignored full disks
- [CF3](bugs/CF3-an-admitted-loss-was-declared-again.md) A loss that had been admitted was declared again
- [CF2](bugs/CF2-two-promotions-tied.md) Two promotions tied, and the earlier undid the later
- [CF1](bugs/CF1-with-keys-the-witnesses-stayed-behind.md) With keys, the witnesses did not follow the lead at two sites alone
- [Z62](bugs/Z62-a-book-without-feeds-took-new-risk.md) A perpetual with no feeds took new risk
- [Z15](bugs/Z15-a-fill-passed-a-position-limit.md) A fill could take an account past its position limit
- [X2](bugs/X2-an-old-site-served-clients-within-reach-of-the-new.md) An old site served clients although it could reach the promoted one
- [WE9](bugs/WE9-a-whole-positions-stop-loss-closed-a-part.md) A stop-loss for the whole position closed a part
- [WE8](bugs/WE8-a-candle-topic-closed-the-books-stream.md) A topic of candles closed the book's stream
- [WE6](bugs/WE6-a-batch-swallowed-the-notice-of-a-loss.md) A batch swallowed the notice of lost history
- [WE5](bugs/WE5-a-spot-stream-froze-when-its-perpetual-was-followed.md) A spot stream froze when somebody followed its perpetual
- [WE4](bugs/WE4-the-packed-layout-shuffled-an-orders-changes.md) The packed layout shuffled an order's changes
- [WE3](bugs/WE3-two-trading-stops-left-both-stop-losses.md) Two `trading-stop` requests left both stop-losses
- [WE2](bugs/WE2-a-rejected-trading-stop-closed-the-position.md) A rejected `trading-stop` closed the position
- [WE1](bugs/WE1-a-filled-stop-loss-stayed-open-in-the-history.md) A filled stop-loss stayed open in the history
- [UQ8](bugs/UQ8-a-goodbye-before-the-finalisation-counted-as-a-cut.md) A goodbye from before the finalisation counted as a cut
- [UQ4](bugs/UQ4-a-switch-of-version-unranked-a-stop-loss.md) A switch of version took a released stop-loss's rank away
- [UQ3](bugs/UQ3-an-old-backup-with-a-tilde.md) A backup whose cluster file had a `~` could not be restored
- [UQ2](bugs/UQ2-a-standby-that-missed-a-rollback.md) A standby that had missed a rollback could not start
- [UQ1](bugs/UQ1-await-history-did-not-wait.md) `snapshot --await-history` did not wait for a late history
- [UL8](bugs/UL8-connected-clients-got-lost-confirmations.md) Clients of a site that had been replaced got confirmations
- [UL6](bugs/UL6-nothing-fenced-the-arbiter.md) Nothing fenced the arbiter during a promotion
- [UL5](bugs/UL5-a-promotion-dropped-uncommitted-entries.md) A promotion dropped entries that a survivor had fsynced
- [UL48](bugs/UL48-a-stranger-filled-the-back-office.md) A stranger filled the back office
- [UL44](bugs/UL44-health-refused-head-and-options.md) `/health` refused HEAD and OPTIONS
- [UL3](bugs/UL3-a-disabled-session-withdrew-after-a-promotion.md) A disabled session withdrew after a promotion
- [UL22](bugs/UL22-simultaneous-trading-stops.md) Simultaneous `trading-stop` requests
- [UL21](bugs/UL21-a-median-of-old-quotes-was-dated-as-new.md) A median of old quotes was dated as new
- [UL20](bugs/UL20-the-stream-looked-quiet-while-the-history-was-dead.md) The stream looked quiet while the history was dead
- [UL2](bugs/UL2-a-paid-withdrawal-was-paid-again.md) A withdrawal was paid again after a promotion
- [UL19](bugs/UL19-a-deposit-to-account-0-could-not-be-reversed.md) A deposit to account 0 could not be reversed
- [UL18](bugs/UL18-a-cancel-gave-a-reversed-deposit-back.md) A cancel gave a reversed deposit back
- [UL17](bugs/UL17-only-a-command-kept-few-feeds-out.md) Only a command kept a perpetual with too few feeds out
- [UL16](bugs/UL16-the-notice-of-lost-reports-expired.md) The notice of lost reports expired
- [UL15](bugs/UL15-a-rejected-amendment-could-be-carried-out.md) A rejected amendment could be carried out by an earlier copy
- [UL14](bugs/UL14-a-refused-deposit-was-carried-out-later.md) A change that got 422 was carried out later
- [UL13](bugs/UL13-an-order-that-got-venuefull-could-execute.md) An order that got `VenueFull` could execute when it was resent
- [UL110](bugs/UL110-a-rejection-was-taken-as-proof.md) The outsider took a replay's rejection as proof that it did nothing
- [UL106](bugs/UL106-checks-lost-with-the-audit.md) Checks were lost with the audit and the attacks
- [UL102](bugs/UL102-a-web-api-that-only-refused-passed.md) The outsider passed a web API that only turned clients away
- [UL1](bugs/UL1-a-late-replica-was-not-heard.md) A replica or a backup that started late was not heard
- [TS8](bugs/TS8-a-feed-reports-every-rejected-price.md) `price-feed` reports every rejected price
- [TC4](bugs/TC4-recovery-went-on-across-lost-history.md) Recovery went on across lost history
- [RV8](bugs/RV8-a-stricter-isolation-stopped-the-history.md) A stricter default isolation stopped the history
- [RV7](bugs/RV7-a-stalled-answer-was-dated-as-new.md) A stalled answer was dated as new
- [RV6](bugs/RV6-an-approval-that-got-401-had-been-made.md) An approval or a reversal that got 401 had been made
- [RV5](bugs/RV5-a-typed-reference-stranded-a-hold.md) A typed reference stranded a hold
- [RV4](bugs/RV4-a-reversal-overlooked-held-money.md) A reversal overlooked held money
- [RV3](bugs/RV3-an-isolated-loss-narrowed-a-stop-loss.md) An isolated loss narrowed a stop-loss
- [RV2](bugs/RV2-a-failed-handover-was-remembered.md) A failed handover was taken for a later move
- [RV14](bugs/RV14-the-back-office-kept-its-old-certificate.md) The back office kept its old certificate
- [RV13](bugs/RV13-waiting-readers-shut-the-history-out.md) Waiting readers shut the history out
- [RV12](bugs/RV12-spot-and-perpetual-markets-silenced-an-exchange.md) Spot and perpetual markets silenced an exchange
- [RV11](bugs/RV11-uploads-had-no-checksum.md) Uploads had no checksum, and failed ones stayed open
- [RV10](bugs/RV10-an-idle-timer-cut-off-an-answer.md) An idle timer cut off an answer
- [RV1](bugs/RV1-enrolment-ignored-disks.md) Enrolment ignored full disks
- [RK3](bugs/RK3-a-hold-that-got-401-had-been-made.md) A hold that got 401 had taken the customer's money
- [RK2](bugs/RK2-a-hold-that-was-refused-for-its-asset-was-carried-out.md) A hold that got 422 for its asset was carried out later
- [RK1](bugs/RK1-a-filled-stop-stayed-open-in-the-history.md) A filled stop stayed open in the history
- [RA4](bugs/RA4-a-leader-that-got-only-small-packets-kept-the-lead.md) A leader that got only small packets kept the lead
- [RA3](bugs/RA3-a-drain-broke-the-quorum.md) A drain broke the quorum
- [RA2](bugs/RA2-a-second-power-cut-passed-for-a-restore.md) A second power cut passed for a restore
- [RA1](bugs/RA1-a-rebooted-member-waited-for-ever.md) A rebooted sequencer with a later term waited for ever
- [PU9](bugs/PU9-margin-stayed-isolated-after-a-stale-index.md) A cancelled order's margin stayed in an isolated position
- [PU8](bugs/PU8-a-reversal-charged-its-opening-fee-to-the-close.md) A reversal charged its opening fee to the close
- [PU7](bugs/PU7-closed-profit-left-out-a-liquidations-money.md) Closed profit left out a liquidation's money
- [PU6](bugs/PU6-a-resting-sell-opened-beyond-its-leverage.md) A resting sell opened beyond its chosen leverage
- [PU5](bugs/PU5-an-enlarged-order-outgrew-its-stop-loss.md) An enlarged order outgrew its stop-loss
- [PU4](bugs/PU4-an-attached-stop-was-not-judged-by-its-price.md) An attached stop was not judged by its own price
- [PU3](bugs/PU3-a-position-was-shown-at-two-marks.md) A position was shown at two marks at once
- [PU2](bugs/PU2-a-long-was-shown-a-liquidation-price-above-the-mark.md) A long was shown a liquidation price above the mark
- [PU10](bugs/PU10-up-empty-opened-the-example-venue.md) `up --empty` opened the example venue
- [PU1](bugs/PU1-an-unfilled-bid-lifted-an-isolated-cap.md) An order that never traded lifted an isolated position's cap
- [OT9](bugs/OT9-a-leader-without-its-lease-kept-the-lead.md) A leader without its lease kept the lead
- [OT8](bugs/OT8-recover-overlooked-the-old-sites-relay.md) `recover` overlooked a relay of the old site
- [OT7](bugs/OT7-a-power-cut-lost-more-than-the-bound.md) A power cut lost far more than `max_loss_ms`
- [OT6](bugs/OT6-recover-offered-a-plan-that-was-refused.md) `recover` offered a plan that the sequencers refused
- [OT5](bugs/OT5-the-arbiter-never-heard-of-a-promotion.md) The arbiter did not heed a promotion
- [OT4](bugs/OT4-a-restored-copy-could-not-start.md) The restored copy of a bounded venue could not start
- [OT3](bugs/OT3-drain-passed-the-last-outside-relay.md) `drain` passed the last relay that `max_loss_ms` needed
- [OT2](bugs/OT2-a-promotion-dropped-what-the-logs-held.md) A promotion dropped orders that all the logs held
- [OT12](bugs/OT12-a-restore-at-the-standby-skipped-the-gate.md) A restore at the standby needed no `confirm-access`
- [OT11](bugs/OT11-a-restart-moved-the-venue-back.md) A restart of all nodes moved the venue back
- [OT10](bugs/OT10-the-lead-returned-to-a-drained-sequencer.md) The lead returned to a drained sequencer
- [OT1](bugs/OT1-a-move-to-full-disks-cancelled-every-order.md) A move to full disks cancelled every order
- [MN9](bugs/MN9-a-trailing-stop-missed-its-best-mark.md) A trailing stop missed its best mark
- [MN8](bugs/MN8-one-far-bid-blocked-a-stop-loss.md) One far bid got a stop-loss refused
- [MN7](bugs/MN7-one-liquidation-stopped-every-replica.md) One liquidation stopped every replica, and rejecting it did not help
- [MN6](bugs/MN6-a-refused-stop-left-its-order-buying.md) A refused stop left its order buying
- [MN5](bugs/MN5-a-bust-made-the-rest-pay-an-isolated-loss.md) A bust of one dollar made the rest of the account pay an isolated loss
- [MN4](bugs/MN4-the-fund-lost-more-than-its-cap.md) The fund lost more than its cap
- [MN3](bugs/MN3-a-leverage-of-one-made-a-bust-a-gift.md) A leverage of 1 made a bust a gift of the whole notional
- [MN2](bugs/MN2-an-attached-stop-fired-on-an-earlier-price.md) An attached stop fired on a price from before it was sent
- [MN13](bugs/MN13-partial-closes-rounded-a-position-into-bankruptcy.md) Partial closes rounded an isolated position into bankruptcy
- [MN12](bugs/MN12-delisting-skipped-deleveraging.md) Delisting skipped deleveraging, and the venue's debt stopped all withdrawals
- [MN11](bugs/MN11-a-low-leverage-disarmed-a-stop-loss.md) A low leverage disarmed a stop-loss
- [MN10](bugs/MN10-lower-margins-drained-an-isolated-position.md) Lowering a book's margins drained isolated positions
- [MN1](bugs/MN1-a-stop-loss-was-used-up-on-dead-bids.md) A stop-loss was used up on orders that it could only cancel
- [LM8](bugs/LM8-two-states-accepted-at-once-were-both-refused.md) Two states that were accepted at once were both refused
- [LM7](bugs/LM7-a-slow-witness-stalled-the-loss-of-a-quick-one.md) A slow witness stalled the loss of a quick one
- [LM5](bugs/LM5-makers-who-cancelled-all-together-cancelled-nothing.md) Makers who called `cancel-all` together cancelled nothing
- [LM4](bugs/LM4-a-busy-fix-thread-starved-those-who-moved.md) A busy FIX thread starved the engines that had moved to it
- [LM3](bugs/LM3-large-accounts-never-got-their-streams-back.md) Large accounts never got their private streams back
- [LM1](bugs/LM1-stalled-readers-took-the-web-server-down.md) Stalled readers used up the web server's memory
- [FX8](bugs/FX8-the-highest-reference-stopped-the-drop-copy-client.md) The highest reference stopped the `DropCopyClient`
- [FX7](bugs/FX7-a-cancel-behind-a-burst-was-lost-at-a-hang-up.md) A FIX cancel behind a burst was lost at a hang-up
- [FX6](bugs/FX6-a-reset-behind-a-burst-hung-the-fix-session.md) A reset behind a burst hung the FIX session
- [FX5](bugs/FX5-a-follower-stayed-at-a-paused-front-end-in-zones.md) In a venue with zones, a follower stayed 5 s at a paused front end
- [FX4](bugs/FX4-trade-py-never-left-a-front-end-in-zones.md) In a venue with zones, `trade.py` never left a front end that was cut off
- [FX3](bugs/FX3-a-drop-copy-client-stopped-at-a-fill-that-it-did-not-know.md) A `DropCopyClient` stopped for good at a kind of fill that it did not know
- [FX2](bugs/FX2-an-expired-fix-order-traded.md) A FIX order that does not rest traded after its expiry
- [FX1](bugs/FX1-a-group-scouted-on-its-dead-connections.md) A `SessionGroup` scouted on its own dead connections
- [CE9](bugs/CE9-an-order-that-met-nothing-cancelled-a-stop-loss.md) An order that met nothing cancelled a stop-loss
- [CE7](bugs/CE7-a-bust-refunded-what-deleveraging-took.md) A bust refunded what deleveraging had taken
- [CE6](bugs/CE6-a-far-bid-ended-a-stop-limit.md) A far bid still ended a stop-limit
- [CE5](bugs/CE5-a-hold-hid-money-from-a-bust.md) A hold hid money from a bust
- [CE4](bugs/CE4-an-isolated-pool-hid-money-from-a-bust.md) An isolated pool hid money from a bust
- [CE3](bugs/CE3-a-bust-within-a-family-doubled-its-money.md) A bust within a family doubled its money
- [CE2](bugs/CE2-a-change-of-mode-shed-a-debt.md) A change of margin mode shed the debt to the fund
- [CE16](bugs/CE16-a-bust-refunded-a-reversed-deposit.md) A bust refunded a deposit that had been reversed
- [CE15](bugs/CE15-the-history-missed-what-a-correction-gathered.md) The history missed what a correction gathered
- [CE14](bugs/CE14-a-bust-collected-another-books-isolated-loss.md) A bust collected another book's isolated loss
- [CE13](bugs/CE13-the-history-missed-a-repayment-to-the-fund.md) The history missed a repayment to the fund
- [CE12](bugs/CE12-a-rollback-cancelled-an-isolated-bid.md) A rollback cancelled an isolated bid
- [CE11](bugs/CE11-a-switch-of-version-gave-a-position-its-orders-margin.md) A switch of version gave a position its order's margin
- [CE10](bugs/CE10-activating-version-7-cancelled-an-isolated-sell.md) Activating version 7 cancelled an isolated sell
- [CD7](bugs/CD7-orders-waited-for-a-slow-witness-that-had-hung.md) Orders waited for a slow witness that had hung
- [CD6](bugs/CD6-a-batch-said-ok-to-an-order-that-it-never-placed.md) A batch answered 0 for an order that it never placed
- [CD4](bugs/CD4-a-new-trading-stop-was-taken-for-a-copy.md) A request that repeated a partial stop did nothing else
- [CD3](bugs/CD3-a-comma-before-four-decimals-cut-the-amount.md) A comma before four decimals cut the amount
- [CD2](bugs/CD2-a-rounded-or-held-copy-paid-again.md) A rounded or held copy paid again
- [CD1](bugs/CD1-a-second-server-refused-what-the-first-then-booked.md) A second server refused a deposit that the first then booked
- [CC5](bugs/CC5-recover-chose-a-removed-sequencer.md) `recover` chose a sequencer that had been removed
- [CC3](bugs/CC3-a-put-back-lost-records-and-opened-the-books.md) A put-back lost records, and opened the books
- [CC2](bugs/CC2-recover-overlooked-the-history.md) `recover` overlooked the history
- [CC1](bugs/CC1-the-runbook-used-up-a-paid-withdrawals-reference.md) After a restore, the runbook used up a paid withdrawal's reference
- [CB6](bugs/CB6-a-resent-partial-stop-closed-twice.md) A resent stop for a part of a position closed twice as much
- [CB5](bugs/CB5-place-with-stops-hid-that-the-order-exists.md) `placeWithStops` hid that a resent order exists
- [CB3](bugs/CB3-ccxt-never-heard-of-a-bust.md) ccxt's stream never had a bust
- [CB2](bugs/CB2-a-status-called-another-sessions-order-rejected.md) A FIX status called a live order of the account's other session rejected
- [CB1](bugs/CB1-a-cancel-behind-a-rejected-replace-called-the-order-rejected.md) A FIX cancel behind a rejected replace called the live order rejected
- [CA5](bugs/CA5-a-reset-sent-the-first-report-last.md) A reset sent a FIX session's first report last
- [CA4](bugs/CA4-the-fund-was-counted-on-five-times.md) The fund was counted on five times
- [CA3](bugs/CA3-a-far-bid-shortened-a-stop-losss-reach.md) A far bid shortened a stop-loss's reach
- [CA2](bugs/CA2-a-later-order-cancelled-a-released-stop-loss.md) A later order cancelled a released stop-loss
- [CA1](bugs/CA1-a-bust-refunded-what-the-fund-paid.md) A bust refunded what the fund had paid
- [BO9](bugs/BO9-slow-callers-of-metrics-stopped-the-web-server.md) Slow callers of `--metrics` stopped the web server
- [BO8](bugs/BO8-health-passed-on-a-full-server.md) `/health` passed on a full server
- [BO7](bugs/BO7-one-dropped-market-silenced-an-exchange.md) One market that an exchange dropped silenced all its books
- [BO6](bugs/BO6-a-relisted-book-got-no-prices.md) A relisted book got no prices from running feeds
- [BO5](bugs/BO5-lost-account-numbers-were-given-again.md) With an account 999999, lost numbers were given again
- [BO4](bugs/BO4-another-holds-key-blocked-an-approval.md) Another hold's key blocked an approval
- [BO3](bugs/BO3-a-disabled-reader-got-later-events.md) A disabled session's waiting reader got later events
- [BO2](bugs/BO2-a-deposit-was-booked-in-another-asset.md) After a loss, a deposit was booked in another asset
- [BO13](bugs/BO13-a-rate-limit-reordered-a-files-rows.md) A rate limit reordered a file's rows
- [BO12](bugs/BO12-the-original-of-a-cut-reference-paid-again.md) The original of a reference that a spreadsheet had cut paid again
- [BO11](bugs/BO11-an-amount-was-booked-a-thousand-times-too-small.md) An amount was booked a thousand times too small
- [BO10](bugs/BO10-rows-above-the-header-vanished.md) Rows above the header vanished
- [BO1](bugs/BO1-a-waiting-sign-up-got-a-lost-customers-account.md) A waiting sign-up got a lost customer's account
- [KN2, KN3](bugs/KN2-a-rejected-order-executed.md) An order that had been rejected executed when a copy of it came
- [TG1](bugs/TG1-tags-stopped-the-venue.md) Tags stopped the venue after a few minutes
- [TG2](bugs/TG2-a-repeated-move-paid-twice.md) `move-funds` paid twice when it was repeated
- [PS1](bugs/PS1-a-part-was-closed-twice.md) A take-profit and a stop-loss for one part both closed it
- [TS1](bugs/TS1-a-refused-hold-was-carried-out-later.md) A hold that was refused was carried out later
- [TS2](bugs/TS2-up-sent-made-up-prices-to-a-real-venue.md) `up` sent made-up prices to a real venue
- [TS3](bugs/TS3-a-repeated-sign-up-revived-a-revoked-key.md) A repeated sign-up revived a revoked key
- [TS4](bugs/TS4-a-paid-withdrawal-was-cancelled-after-a-loss.md) A paid withdrawal was cancelled after a loss
- [TS5](bugs/TS5-a-reversal-was-not-shown-after-a-loss.md) A reversal was neither shown nor confirmed after a loss
- [IS1](bugs/IS1-a-stop-loss-made-the-rest-pay-an-isolated-loss.md) A stop-loss made the rest of the balance pay an isolated loss
- [WQ1](bugs/WQ1-the-web-stayed-down-after-a-restart.md) The web API stayed down after all sequencers had restarted
- [X36](bugs/X36-liquidation-waits-for-bids.md) Liquidation waits for bids
- [X8](bugs/X8-a-finished-orders-web-id-can-change.md) On a nearly full venue, a restart can change a finished order's web ID
- [KN4](bugs/KN4-a-fast-clock-let-late-fix-orders-execute.md) A fast clock let late FIX orders execute
- [KN5](bugs/KN5-a-fix-reset-dropped-unread-fills.md) A FIX reset dropped unread fills
- [KN6](bugs/KN6-one-early-stamp-made-fresh-resends-stale.md) One early stamp made fresh resends stale
- [PC3](bugs/PC3-a-fix-close-opened-a-position.md) A FIX order that said "close" opened a position
- [PC4](bugs/PC4-an-offset-was-taken-for-utc.md) An ExpireTime with an offset was taken for UTC
- [PC7](bugs/PC7-a-status-denied-a-partly-filled-order.md) A status request denied a partly filled order
- [PC9](bugs/PC9-a-leap-second-was-refused.md) A cancel in a leap second was refused
- [PC10](bugs/PC10-a-reset-within-a-connection-ended-it.md) A reset within a FIX connection ended it
- [FY3](bugs/FY3-a-repeat-that-an-absent-archive-has-is-skipped.md) A repeat that only an absent archive has is gap-filled
- [F3](bugs/F3-a-rejected-report-was-lost.md) A report that a firm's engine rejected was lost, and the venue said nothing
- [BC1](bugs/BC1-a-logon-held-up-in-the-network-resets-its-session.md) A Logon that is held up in the network still resets its session
- [KN1](bugs/KN1-rounding-overdrew-an-empty-fund.md) Rounding overdrew an empty fund, and stopped every withdrawal
- [HL1](bugs/HL1-market-orders-failed-at-high-leverage.md) Market orders and stop-losses failed on a book of high leverage
- [RZ1](bugs/RZ1-a-plain-stop-cancelled-a-stop-loss.md) A stop that was not reduce-only cancelled a stop-loss that was
- [CY1](bugs/CY1-a-plain-stop-loss-went-with-other-plain-orders.md) A stop-loss that is not reduce-only was cancelled with other plain orders
- [KN10](bugs/KN10-a-restore-revived-a-revoked-key.md) A restore revived a revoked key
- [KN11](bugs/KN11-a-bad-read-ended-the-backup.md) One bad read of its place ended a continuous backup
- [HS1](bugs/HS1-a-reader-left-a-front-end-that-had-recovered.md) A reader gave up its login for the front end that it was at
- [SY1](bugs/SY1-a-put-back-at-the-site-that-a-move-had-left.md) A put-back at the site that a move had left displaced the venue
- [KC1](bugs/KC1-one-wild-clock-expired-orders.md) One wild clock at a restart expired orders hours early
- [LT1](bugs/LT1-slow-links-starve-an-overloaded-venue.md) Slow links to the replicas leave an overloaded venue half idle
- [P22](bugs/P22-late-at-the-start-of-a-flood.md) A session that kept its window waited over 2 s at the start of a flood
- [K31](bugs/K31-a-late-role-overfills-its-ring.md) A burst closed a role in both its replicas when their threads were 50 ms late
- [L7](bugs/L7-the-simulation-let-orders-be-shed-early.md) The simulation's check that no order is shed early was lowered twice, and any client's wait excused every front end
- [R21](bugs/R21-gone-while-a-third-replica-had-it.md) `gone` was said of responses that the third replica still had
- [CM2](bugs/CM2-two-commands-logged-each-other-out.md) Two commands at once logged each other out
- [KL5](bugs/KL5-a-second-logon-forgets-a-clock-set-back.md) A second Logon forgets a clock that was set back
- [KM2](bugs/KM2-a-dead-backup-blocks-the-finalisation.md) A dead backup blocks the finalisation
- [KM3](bugs/KM3-a-corrected-id-is-refused.md) A corrected node ID is refused
- [KR2](bugs/KR2-a-refused-stop-cancels-its-partner.md) A stop that is refused still cancels its partner
- [VW5](bugs/VW5-an-auctions-order-has-two-values.md) An order that traded in a perpetual's auction has two values
- [KL2](bugs/KL2-a-second-loss-hides-the-first.md) A second loss hid the first from a recovery program
- [MG3](bugs/MG3-deleveraging-passed-over-the-first-in-line.md) Deleveraging passed over the account that was first in line
- [AC1](bugs/AC1-a-revoked-key-passed-auth.md) A revoked key kept its connection for orders, and passed `auth`
- [AC2](bugs/AC2-passwords-went-to-a-revoked-key.md) Nodes and commands sent passwords to a front end's revoked key
- [AC3](bugs/AC3-pings-ended-the-web-server.md) One WebSocket with no key ended the web server
- [AC4](bugs/AC4-an-old-password-took-a-fix-session.md) A password that had been changed still took a FIX session
- [AC5](bugs/AC5-a-revoked-key-read-later-fills.md) A revoked key read fills from after its revocation
- [BB1](bugs/BB1-two-drains-beside-a-short-disk.md) Two drains beside one short disk cancelled every order
- [BB2](bugs/BB2-an-undo-passed-over-moved-directories.md) `migrate --undo` passed over directories that had moved, and reported success
- [BB3](bugs/BB3-a-restore-dropped-its-lock-early.md) A restore dropped its lock before it had finished
- [BB4](bugs/BB4-a-copys-records-displaced-the-venues.md) A restored copy's records displaced the venue's in a backup
- [BB5](bugs/BB5-a-backup-without-a-majority-has-no-responses.md) A backup taken without a majority has no responses
- [BC2](bugs/BC2-a-notice-of-loss-that-never-arrives-is-used-up.md) A notice of lost history that never arrives is used up
- [BC3](bugs/BC3-the-advice-for-a-long-reference-paid-twice.md) The advice for a long reference paid twice
- [BC4](bugs/BC4-a-second-loss-hid-the-first.md) A second loss hid the first from a client that keeps no timeline
- [BC5](bugs/BC5-a-replace-without-1107-was-rejected.md) A FIX replace that left out tag 1107 was rejected
- [BC6](bugs/BC6-one-stop-loss-cancelled-another.md) Beside a plain order, one stop-loss cancelled another
- [BK1](bugs/BK1-a-backup-had-a-hole-after-a-remount.md) A continuous backup had a lasting hole after its volume was remounted
- [BK2](bugs/BK2-a-site-lost-in-a-move-could-not-be-taken-over.md) A site that was lost during a move could not be taken over
- [BK3](bugs/BK3-a-ready-standby-sequencer-refused-promotion.md) A standby sequencer was ready, and yet refused a promotion
- [BK4](bugs/BK4-a-backup-succeeded-without-confirmed-records.md) A single backup succeeded without records that were confirmed before it began
- [BK5](bugs/BK5-the-old-sites-backup-ruined-the-place.md) The old site's backup ruined the place when it woke
- [BK6](bugs/BK6-a-backup-copied-the-abandoned-site.md) A backup copied the abandoned site after a promotion
- [BK7](bugs/BK7-keys-were-not-told-of-an-old-restore.md) Web keys were not told of lost history after an old backup was restored
- [BK8](bugs/BK8-a-move-lost-kept-responses.md) A planned move lost responses that were within the retention period
- [BK9](bugs/BK9-two-promotes-stranded-a-sequencer.md) Two `promote` commands at once stranded a sequencer
- [BK11](bugs/BK11-a-repeated-promote-gave-no-number.md) A repeated `promote` never gave the number
- [BK12](bugs/BK12-lost-listed-one-of-two-losses.md) `lost` listed only one of two losses
- [BK13](bugs/BK13-a-backup-stored-an-abandoned-snapshot.md) A backup stored a snapshot of an abandoned timeline
- [BK14](bugs/BK14-two-restores-called-the-backup-damaged.md) Two restores at once called a sound backup damaged
- [BK15](bugs/BK15-an-upload-had-no-deadline.md) An upload to an object store had no deadline
- [BS1](bugs/BS1-admitting-a-sequencer-cancelled-every-order.md) Admitting a sequencer while one disk was full cancelled every order
- [BS2](bugs/BS2-stopping-a-relay-deleted-unwritten-records.md) Stopping a relay whose disk hung deleted the records that it had not written
- [BS3](bugs/BS3-a-partial-cut-with-one-of-five-down.md) With one of five sequencers down, a partly cut-off leader answered nobody
- [BS4](bugs/BS4-two-slewed-clocks-stepped-venue-time.md) Two slewed clocks of five stepped venue time
- [BW1](bugs/BW1-a-step-of-all-clocks-shuts-keys-out.md) A step of all clocks shuts web keys out for up to 45 s
- [BW2](bugs/BW2-a-socket-order-waits-without-risk-replicas.md) An order on a new WebSocket waits 10 s while no risk replica runs
- [BW3](bugs/BW3-a-stop-cannot-be-amended-with-its-own-terms.md) An amendment is refused if it repeats a stop's own terms
- [C4](bugs/C4-no-upgrade-was-run-at-peak.md) Nothing shows that an upgrade at peak keeps the 2 s
- [C6](bugs/C6-a-late-load-passed.md) A run could pass with waits of over 2 s, if the load had sent those requests late
- [C9](bugs/C9-the-archive-lost-output-before-a-marker.md) The archive lost the output just before each snapshot marker
- [CL1](bugs/CL1-a-slow-logon-let-late-orders-execute.md) A slow Logon let late orders execute
- [CL2](bugs/CL2-a-replace-ignored-type-and-time-in-force.md) A FIX replace ignored its OrdType and TimeInForce
- [CL3](bugs/CL3-an-abandoned-logon-reset-its-session.md) An abandoned Logon reset its session later
- [CL4](bugs/CL4-two-kinds-of-rejected-report-were-not-repeated.md) Two kinds of rejected report were not repeated
- [CL5](bugs/CL5-a-resetting-engine-was-not-told-of-a-loss.md) An engine that reset at Logon was never told of lost history
- [CL6](bugs/CL6-a-withdrawn-quote-stayed-open-in-fix.md) A withdrawn quote stayed open in its session's FIX reports
- [CL7](bugs/CL7-unsupported-messages-held-cancels-up.md) Unsupported messages held cancels up
- [CL8](bugs/CL8-one-order-blocked-a-session-for-good.md) One order blocked a FIX session for good
- [CL9](bugs/CL9-a-fetch-by-a-second-session-hung.md) A fetch by a firm's second session hung
- [CM1](bugs/CM1-promote-spoke-before-it-was-durable.md) `promote` said that records stand before the promotion was on disk
- [CM3](bugs/CM3-upgrade-skipped-a-standbys-sequencers.md) `upgrade` skipped a standby's sequencers
- [CM4](bugs/CM4-upgrade-waited-in-silence.md) `upgrade` waited in silence on a halted venue
- [CM5](bugs/CM5-a-move-kept-an-unlisted-witness.md) A move kept a witness that had left the cluster file
- [CM6](bugs/CM6-verify-skipped-the-witnesses.md) `restore --verify` skipped the check of the witnesses
- [CM7](bugs/CM7-a-dead-snapshotter-blocked-a-move.md) A dead snapshotter at the old site blocked a move
- [CM8](bugs/CM8-lost-executed-a-rejected-record.md) `lost` executed a poisoned record that had been rejected
- [CM9](bugs/CM9-a-roll-did-not-wait-for-the-history.md) `deploy/roll` did not wait for the history
- [CM10](bugs/CM10-a-renumbered-voter-counted-for-nothing.md) A sequencer or a witness with a new ID ran, and counted for nothing
- [CM11](bugs/CM11-a-killed-command-left-its-password-behind.md) A killed command left a session with a password that no command knew
- [CM12](bugs/CM12-a-move-without-its-role-stopped-half-done.md) A move by an operator without its role stopped half done
- [CM13](bugs/CM13-a-standbys-snapshot-satisfied-snapshot.md) A standby's snapshot satisfied `snapshot`
- [CM14](bugs/CM14-a-backup-kept-its-link-to-a-revoked-key.md) A running backup kept its link to a revoked key
- [CM15](bugs/CM15-a-draft-that-could-not-be-deleted-halted-a-replica.md) A draft that could not be deleted halted its replica
- [CM16](bugs/CM16-a-promotion-that-had-succeeded-was-called-unfinished.md) A promotion that had succeeded was called unfinished
- [CO1](bugs/CO1-a-post-only-order-took-in-an-auction.md) A post-only order took in an auction
- [CO2](bugs/CO2-a-buy-by-amount-overspent.md) A buy by amount overspent against icebergs
- [CO3](bugs/CO3-fills-used-up-the-room-for-withdrawals.md) Fills used up the room for withdrawals
- [CO4](bugs/CO4-moves-used-up-the-room-for-withdrawals.md) Moves of funds used up the room for withdrawals
- [CO5](bugs/CO5-a-take-profit-blocked-a-stop-loss.md) A plain order to take profit got a stop-loss refused
- [CR1](bugs/CR1-a-replace-that-only-cancels-was-too-small.md) A replace that would only have cancelled was rejected as too small
- [CR2](bugs/CR2-the-venues-own-orders-shared-an-id.md) Orders that the venue makes shared an ID
- [CR3](bugs/CR3-version-5-could-shut-out-every-spot-bid.md) Activating version 5 could shut out every spot bid
- [CR4](bugs/CR4-a-refused-stop-cancelled-other-orders.md) A stop that was refused still cancelled other orders
- [CR5](bugs/CR5-a-logon-was-never-answered.md) A FIX Logon was never answered
- [D1, D11, S12](bugs/D1-an-election-during-a-change-of-members.md) An election during a change of members replaced an acknowledged order, and a set that could not work was accepted
- [D2](bugs/D2-a-failed-fsync-was-believed.md) After a failed fsync, a restarted sequencer acknowledged what was not on its disk
- [D3, D12](bugs/D3-the-archive-was-overwritten.md) Archiving a segment could overwrite the archive's first file, and halted the node if the archive had been moved
- [D4, D5](bugs/D4-wrong-clocks-threw-venue-time.md) Wrong clocks threw venue time a month ahead, where it stood still
- [D6, S21](bugs/D6-the-runbook-listed-surviving-records-as-lost.md) The runbook for lost disks had the operator settle by hand records that survived
- [D7](bugs/D7-members-said-failed-and-went-on.md) `members --set` said that it had failed and went on, and no handover was possible meanwhile
- [D8, D9](bugs/D8-a-stuck-log-counted.md) A member whose log was stuck counted as ready, and could win an election and never leave
- [D10, K24](bugs/D10-the-leader-dies-during-a-change-of-members.md) When the leader died during a change of members, a living majority elected nobody
- [D14](bugs/D14-a-restart-needed-both-others.md) With one sequencer of three dead, restarting the process of another stopped trading until an operator acted
- [D15](bugs/D15-a-damaged-format-file.md) A node whose `format` file was damaged stopped for good, and said to start a new cluster
- [D16, K1, K2](bugs/D16-a-relay-held-more-than-the-sequencers.md) Sequencers went on, unasked, from a shorter history than a relay held, and its records could not be put back
- [D17, K7](bugs/D17-a-forgotten-submitter.md) A node that slept while others started 4,096 submitters could have a message numbered twice
- [D18](bugs/D18-new-cluster-on-a-wiped-member.md) A wiped member that was started with `--new-cluster` counted as intact
- [D19](bugs/D19-ready-before-it-had-caught-up.md) A sequencer that had been away said that it was ready while its stream still lacked what it had missed
- [D20](bugs/D20-put-back-on-two-members.md) `put-back` on several members at once made different checkpoints that passed for the same history
- [D21](bugs/D21-a-new-submitter-in-every-batch.md) One link could send each batch under a new submitter's name, and have every sequencer search its whole table for each
- [D22](bugs/D22-slow-handshakes-between-nodes-were-given-up.md) Nodes gave up TLS handshakes with each other that were only slow, and so made them slower
- [D24](bugs/D24-nobody-takes-put-back-beside-a-removed-member.md) When the best log is that of a removed sequencer, nobody takes `put-back`
- [D25](bugs/D25-a-late-append-undid-a-change-of-members.md) A late copy of an append made a sequencer forget a change of members that its log still held
- [D26](bugs/D26-an-override-dropped-a-silent-survivors-history.md) `override` ended history at nothing if the last sound sequencer was silent for half a second
- [D27](bugs/D27-another-clusters-disk-won-an-election.md) One sequencer on another cluster's disk could overwrite two sound ones
- [D28](bugs/D28-venue-time-stood-still.md) Venue time stood still after the clocks had stepped back
- [D29](bugs/D29-an-override-went-by-an-emptied-foreign-disk.md) `override` went by what a foreign disk had said before it was emptied
- [D30](bugs/D30-put-back-took-a-foreign-relays-history.md) `put-back` took another history from a relay, over a sound log
- [D31](bugs/D31-a-foreign-relay-kept-a-sequencer-from-catching-up.md) A foreign relay kept a sequencer from catching up
- [D32](bugs/D32-each-sequencer-added-a-minute.md) After a long outage, each sequencer that started added a minute to venue time
- [D33](bugs/D33-put-back-was-asked-for-too-soon.md) The sequencers asked for `put-back` a moment before it would be taken
- [D34](bugs/D34-fetching-sequencers-vouch-for-a-foreign-stream.md) Sequencers that fetch their stream vouch for it before it is proved
- [D35](bugs/D35-a-fetch-waited-for-a-write-that-never-came.md) A sequencer that fetched its stream could wait for ever
- [F1](bugs/F1-quiet-books-starved-busy-feeds.md) Quiet books took all of a connection's turns at history, and its busy feeds stayed dead while heartbeats went on
- [F2](bugs/F2-fix-numbers-passed-2-to-the-31.md) A firm's FIX numbers passed 2^31, and a stock engine got no report ever again
- [F4](bugs/F4-refused-logons-skipped-reports.md) Each refused Logon made QuickFIX for C++ skip one report
- [F6](bugs/F6-the-client-climbed-past-new-reports.md) When the venue's numbers went back, `DropCopyClient` climbed past the new reports and reported no failure
- [F7](bugs/F7-a-query-returned-another-account.md) After one exception, `QueryClient` returned the answer to the query before
- [F8](bugs/F8-next-expected-number-was-ignored.md) A Logon with NextExpectedMsgSeqNum was accepted, and then no report reached the firm
- [F9](bugs/F9-held-snapshots-ended-the-front-end.md) Each slow reader of a snapshot pinned its own copy, until the front end ran out of memory
- [F10, K34](bugs/F10-subscribers-were-sent-away-with-nowhere-to-go.md) Without a quorum every subscriber was sent away, and dialled without pause
- [F11](bugs/F11-a-mass-move-was-late.md) The subscribers of a lost front end were more than 2 s behind
- [F13, K18](bugs/F13-hang-ups-queued-snapshots.md) One account delayed everybody's subscriptions by asking for snapshots
- [F14](bugs/F14-a-move-waited-for-history.md) Subscribers to many books were 18 s behind after a move
- [F15](bugs/F15-strangers-could-take-every-file.md) Strangers at the port for market data could hold more sockets than the process has files
- [F16](bugs/F16-a-clearing-key-used-up-fix-numbers.md) A stolen clearing front end's key could use up any firm's FIX numbers
- [F17](bugs/F17-a-query-from-a-listener-lost-fills.md) A query from a listener lost fills without a sign
- [F18](bugs/F18-a-restart-from-the-last-fill-was-refused.md) `DropCopyClient` was refused when it started again from its last fill
- [F19](bugs/F19-an-exception-in-a-listener-lost-messages.md) After an exception in a listener, clients lost messages without a sign
- [F20](bugs/F20-a-new-listing-was-refused-as-unknown.md) While market data lagged, a new listing was refused as unknown
- [F21](bugs/F21-one-engines-receipts-spoke-for-another.md) One engine's receipts let the archive drop what another engine of the session lacked
- [F22](bugs/F22-a-standbys-reject-locked-the-primary-out.md) A report that a standby had rejected locked the primary out
- [F30](bugs/F30-orders-were-lost-during-a-logout.md) FIX orders that came while the venue was logging out were never answered
- [K3](bugs/K3-nothing-looked-for-damage.md) Nothing looked for damage in stored history, and a damaged chunk was never mended
- [K5](bugs/K5-undelivered-output-was-dropped-by-size.md) Responses and reports that nobody had been sent were dropped with everything else, after minutes at peak
- [K6](bugs/K6-compact-headers-zeroed-passwords.md) With compact object headers, the benchmark sequenced wrong credentials, and the cause had only been guessed
- [K8](bugs/K8-references-were-forgotten.md) A transfer's reference was forgotten after ten million others, and then moved money again
- [K10](bugs/K10-a-front-ends-twin-cancelled-orders.md) A front end that ran twice raised no event, and its twin's start cancelled its sessions' orders
- [K12](bugs/K12-a-wild-price-was-believed.md) One wild price after a true jump was believed, and two in a row still are
- [K15](bugs/K15-admin-ports-told-strangers-too-much.md) admin ports showed the timeline and the venue's figures to anybody
- [K16](bugs/K16-scratch-nodes-had-no-keys.md) the scratch nodes of a warm-up listened without TLS, even in a cluster with keys
- [K20](bugs/K20-the-stream-grows-without-snapshotters.md) The stream grew until the disk was full while no snapshotter ran
- [K25](bugs/K25-restarting-for-ever.md) A node restarted for ever on a nearly full disk, or with a wrong JVM option
- [K33](bugs/K33-audience-faults-failed.md) `audience-faults.toml` failed, with the subscribers of a lost front end 3.3 to 12.7 s behind
- [K35](bugs/K35-a-client-that-was-not-heard-stayed.md) A client that heard its front end, but was not heard, stayed for 15 s
- [K36](bugs/K36-a-long-level-had-no-snapshot.md) A snapshot of orders was refused for a book with nearly 600,000 orders at one price
- [K38](bugs/K38-a-roll-back-under-newer-rules.md) Going back to an older binary while the newer rules were in use was not refused beforehand
- [K38](bugs/K38-four-small-ones.md) An action could be sequenced twice or lost, a replica skipped a check of the digest, a relay believed removed members, and a deleted file could come back cut short
- [K40, L13](bugs/K40-a-shed-order-failed-three-tests.md) `AgreementTest` failed when one order was shed, and its workload had been made easier
- [K41, L17](bugs/K41-the-build-depended-on-wall-time.md) `BenchTest` held every build to two seconds of wall time, and skipped tests went unnoticed
- [K42](bugs/K42-nodes-were-awaited-one-at-a-time.md) `awaitReady` asked nodes one at a time, and ran out of patience
- [K43](bugs/K43-a-starved-leader-blamed-its-link.md) A leader that was short of processor time handed over because "its link is slow"
- [K50](bugs/K50-a-cold-handshake-failed-a-test.md) `ActionCopiesTest` failed once under load, and then passed
- [KB1](bugs/KB1-two-copies-beside-an-empty-disk-asked-nobody.md) Two old copies beside an empty disk asked nobody
- [KB2](bugs/KB2-mended-damage-refused-an-override.md) Mended damage at a relay refused an override
- [KB3](bugs/KB3-a-mended-link-turned-clients-away.md) A mended link between the sites turned new clients away
- [KC2](bugs/KC2-a-rollback-refused-every-tag.md) After a rollback from version 5, everybody's tagged orders were refused
- [KC3](bugs/KC3-moving-many-stops-got-some-refused.md) Moving many stops on a WebSocket got half of them, and a cancel behind them, refused
- [KC4](bugs/KC4-waiting-reads-held-up-others.md) While the history lagged, four reads of new candles held up other public reads
- [KL1](bugs/KL1-a-kill-switch-that-hangs-up-cancels-nothing.md) A kill switch that hung up cancelled nothing
- [KL3](bugs/KL3-whole-seconds-pass-for-a-clock-set-back.md) Whole seconds passed for a clock that was set back
- [KL4](bugs/KL4-the-notice-stalls-a-chunked-resend.md) The notice of a loss stalled a resend in chunks
- [KM1](bugs/KM1-an-upgrade-waited-for-dead-snapshotters.md) `upgrade` waited for the snapshotters that it should start
- [KR3](bugs/KR3-a-near-order-got-a-stop-loss-cancelled.md) A small order near the market got one stop-loss cancelled by another
- [KR4](bugs/KR4-one-high-session-id-filled-the-venue.md) One high session ID filled the venue
- [L4](bugs/L4-a-steady-session-is-shed-first.md) In an overload the busiest session was shed first, however steady it was
- [L6](bugs/L6-a-seed-keeps-its-schedule.md) Chaos changed every seed's schedule after two seeds had failed
- [L8](bugs/L8-the-simulations-two-seconds.md) The simulation's two seconds excused rejections, floods and a replica's return
- [L9](bugs/L9-planted-bugs-accepted-any-alarm.md) Eight planted bugs counted as caught by any alarm, even one that they had not caused
- [L10](bugs/L10-one-stalled-risk-replica-went-unnoticed.md) In a roll, or with faults from outside, one stalled risk replica went unnoticed
- [L11](bugs/L11-a-recovery-had-no-time-limit.md) An outage was excused for however long its nodes took to be ready
- [L12, P14](bugs/L12-the-audits-fifty-milliseconds.md) The audit's 50 ms for a replica's fault were measured from its worst calm, and left requests out
- [L14](bugs/L14-no-damaged-response-while-both-replicas-serve.md) No test on real processes had a damaged response while both replicas served
- [L15](bugs/L15-nothing-timed-an-upgrade.md) Nothing had checked the two seconds in an upgrade of this design
- [L18](bugs/L18-the-benchmarks-processes-disagreed-about-the-time.md) The benchmark's processes disagreed about the time
- [LB1](bugs/LB1-a-checked-exception-shifted-every-outcome.md) After a checked exception in a listener, each future got the next order's outcome
- [LB2](bugs/LB2-trade-py-stayed-at-a-silent-front-end.md) An idle trade.py never left a silent front end
- [LB3](bugs/LB3-followers-disconnected-everybody.md) One account's followers disconnected everybody at their front end
- [LB4](bugs/LB4-a-query-client-was-stuck-after-lost-history.md) A `QueryClient` failed every call after lost history, and blamed the venue
- [LB5](bugs/LB5-a-conflated-book-threw-at-a-new-subscription.md) A `LocalBook` threw at a new subscription to the conflated view
- [LB6](bugs/LB6-a-traders-command-logged-a-program-out.md) A trader's command logged a running program out
- [LB7](bugs/LB7-trade-py-sent-no-heartbeat-while-it-waited.md) trade.py sent no heartbeat while it waited for an outcome
- [LG1](bugs/LG1-a-fix-orders-currency-was-ignored.md) A FIX order's Currency was ignored
- [LG2](bugs/LG2-a-cancel-before-a-close-was-dropped.md) A FIX cancel was dropped if its engine hung up at once
- [LG3](bugs/LG3-a-clock-set-back-made-a-resent-order-younger.md) A clock that was set back made a resent FIX order younger
- [LG4](bugs/LG4-a-dead-connection-kept-its-successor-out.md) A dead FIX connection kept its successor out
- [LG5](bugs/LG5-a-new-query-client-waited-for-a-lost-record.md) A new `QueryClient` waited for a lost record
- [M1](bugs/M1-an-old-price-counted-as-fresh.md) A price from before an outage counted as fresh after it
- [M2](bugs/M2-collateral-left-on-a-distrusted-price.md) Collateral could leave at a mark that the venue itself distrusted
- [M3, M5, M6, M7, K11](bugs/M3-liquidation-did-not-keep-up.md) Liquidation could be crowded out or outrun, and the fund paid for it
- [M4, K21](bugs/M4-accepted-input-exhausted-the-heaps.md) Scattered account IDs, a large capacity or many positions took every replica out of memory
- [M8, K13](bugs/M8-one-order-leaned-the-mark.md) A small order that never traded moved other people's money
- [M9](bugs/M9-each-withdrawal-visited-every-account.md) Each withdrawal visited every account, so a batch of them stopped trading
- [M10](bugs/M10-mass-cancels-book-by-book.md) Mass cancels book by book got round the limit on their work
- [M11, K18](bugs/M11-requests-walked-every-position.md) Fills of an overdrawn account, and orders that just missed the margin, walked all of its books
- [M13](bugs/M13-an-accounts-orders-put-off-its-liquidation.md) An account's own orders put off its liquidation
- [M14](bugs/M14-a-bankrupt-account-kept-its-orders.md) A bankrupt account kept its orders for as long as somebody filled a few cents' worth
- [M15](bugs/M15-a-cancel-waited-for-another-accounts.md) A mass cancel waited for another account's
- [M16](bugs/M16-a-million-accounts-stalled-the-venue.md) Among a million accounts, liquidations and withdrawals stopped the venue
- [MA1](bugs/MA1-a-slewed-clock-stepped-venue-time.md) One follower's corrected clock stepped venue time
- [MA2](bugs/MA2-a-wrong-clock-shut-a-key-out.md) One web server's wrong clock shut a key out at every server
- [MA3](bugs/MA3-the-historys-lag-went-by-its-own-clock.md) The history's lag went by its own clock
- [MA4](bugs/MA4-a-relay-erased-sound-records.md) One bad bit made a relay erase the only copy of confirmed orders
- [MA5](bugs/MA5-drain-ignored-short-disks.md) `drain` allowed a stop that cancelled every order
- [MA6](bugs/MA6-a-partly-cut-off-leader-answered-nobody.md) A leader that was cut off from one follower and the relays kept the lead
- [MA7](bugs/MA7-a-running-history-never-said-that-its-records-had-expired.md) A running history never said that its records had expired
- [MG1](bugs/MG1-the-cancel-timer-slept-through-an-outage.md) The cancel timer slept through an outage
- [MG2](bugs/MG2-a-relisted-book-stayed-suspect.md) A relisted book was reported suspect for good
- [MT1](bugs/MT1-a-migration-test-did-not-wait-for-the-archive.md) `MigrationTest` read an archive that did not exist yet
- [MT2](bugs/MT2-the-test-of-a-move-knew-no-rejection.md) The test of a planned move did not recognise a rejection
- [O1](bugs/O1-an-election-wedged-a-busy-session.md) One election wedged a session that kept to its allowance
- [O2, P1, K23, O12, O13, P7, L2](bugs/O2-front-ends-guessed-whose-the-trouble-was.md) Front ends guessed whether their trouble was their own
- [O3, O4, O5](bugs/O3-clients-gave-up-their-scouts.md) Clients gave up scouts that were getting somewhere
- [O6](bugs/O6-behind-once-behind-for-ever.md) A busy session that fell behind its responses once never caught up
- [O8](bugs/O8-late-requests-waited-for-timely-ones.md) Busy desks spent credits on orders while late requests waited
- [O9, L5](bugs/O9-one-firms-cancels-delayed-others.md) One firm's cancels of nothing made other sessions wait
- [O10](bugs/O10-sweeps-cost-nothing.md) One client could put seconds of matching in front of everybody
- [O11](bugs/O11-a-failover-waited-for-replays.md) With cancel-on-disconnect, a failover waited for its cancellations to be replayed
- [O15](bugs/O15-first-orders-after-a-restart-expired.md) The first orders after a client's restart expired at once
- [O16](bugs/O16-three-small-faults-around-the-trader-client.md) `awaitOutcomes` believed the caller's future, permitted copies were waste, and a runbook promised too much of a drain
- [O17](bugs/O17-a-stalled-client-refused-its-own-orders.md) A client whose own thread had stalled refused orders to an idle venue
- [O18](bugs/O18-the-python-client-kept-a-time-that-was-ahead.md) After an outage the Python client gave every order a deadline that was too late
- [O19](bugs/O19-a-request-from-the-audit-hook-shared-an-id.md) A request that was sent from `onRequest` shared its ID with the one being shown
- [O20](bugs/O20-a-high-session-id-delayed-cancel-on-disconnect.md) One high session ID made cancel-on-disconnect many seconds late for everybody
- [O21](bugs/O21-the-python-client-logged-in-for-ever.md) The Python client took a failure of its own output for a lost connection
- [O23](bugs/O23-a-price-feed-was-throttled-after-an-outage.md) After an outage, a price feed's stale prices held up its fresh ones
- [O24](bugs/O24-a-password-outside-ascii-matched-others.md) A password with letters outside ASCII matched any other of its length
- [O25](bugs/O25-a-refused-login-ended-a-working-connection.md) A login whose responses were out of reach ended a working connection
- [O37](bugs/O37-long-round-trips-starved-the-venue.md) Long round trips made the desks starve a venue that had time to spare
- [OP1](bugs/OP1-a-lost-login-made-every-response-doubtful.md) `history_lost` said that no response stood, although nearly all did
- [OP2](bugs/OP2-a-move-to-short-disks-cancelled-every-order.md) A move to a site that was short of disk cancelled every order
- [OP3](bugs/OP3-an-upgrade-stopped-the-backup.md) An upgrade stopped the continuous backup for good
- [OP4](bugs/OP4-an-admin-port-with-a-revoked-key-was-believed.md) An admin port with a revoked key was believed
- [OP5](bugs/OP5-a-lost-finalisation-halted-the-promoted-site.md) A finalisation that a promotion had lost halted the promoted site
- [P2, D13](bugs/P2-a-leader-that-no-front-end-reaches.md) A leader that no front end reached kept the lead, while one badly connected front end could move it for ever
- [P4](bugs/P4-an-earlier-life-taken-for-a-twin.md) A fenced replica took its own earlier life for a twin, and paged an operator
- [P6](bugs/P6-root-relays-cannot-use-the-others.md) When the root relays lost their links to the sequencers, all output stopped
- [P8](bugs/P8-a-warm-up-that-fails.md) A replica's warm-up could fail, so that it served cold
- [P9](bugs/P9-idle-damage-to-an-index.md) Idle damage to an index was not found within 5 s
- [P10](bugs/P10-a-newcomer-never-joined.md) A newcomer waited for the name server whenever it reopened its log, and so never joined
- [P12](bugs/P12-a-narrow-link-hid-the-other-front-ends.md) A front end with a narrow link kept its traders, because it could not hear the others either
- [P13](bugs/P13-both-risk-replicas-collected-at-once.md) Both risk replicas stopped to collect their heaps at the same moment, and queries waited 2.8 s
- [P15](bugs/P15-a-neighbour-hid-that-the-machine-was-cut-off.md) What a desk heard from its own machine hid that the machine was cut off
- [P18](bugs/P18-one-that-could-not-win-kept-the-others-from-standing.md) A sequencer that could not win an election kept a majority from holding one
- [P21](bugs/P21-an-interrupted-restore-passed-for-damage.md) A sequencer that was killed while it fetched a peer's checkpoint took its sound disk for a damaged one
- [P23](bugs/P23-two-gaps-in-standbys.md) Two gaps in standbys and waiting logins
- [P24](bugs/P24-queries-starved-in-an-overload.md) In an overload, queries were refused for seconds on end
- [P25](bugs/P25-a-risk-replica-came-back-late.md) A risk replica was ready only 33 s after every node had been killed
- [PB1](bugs/PB1-relisting-hid-the-past.md) Listing a symbol again hid its earlier fills and orders
- [PB2](bugs/PB2-an-export-that-was-cut-short-exited-with-0.md) An export that was cut short exited with 0
- [R2, S6](bugs/R2-a-switch-to-rules-that-nobody-has.md) After an outage, a switch to rules that no replica had was accepted, and halted every replica for good
- [R4, K9](bugs/R4-ready-while-far-behind.md) A witness that was seconds behind said "ready", and `ready-to-stop` let another be stopped
- [R5, F5, K4](bugs/R5-gone-although-it-is-kept.md) Clients were told that output was gone while it was on a snapshotter that was away
- [R6](bugs/R6-a-silent-name-server-stops-trading.md) With host names in the cluster file, a silent name server stopped trading
- [R7](bugs/R7-a-long-archive-is-never-answered.md) With many chunks in the archive, a trader that had been away could never resume
- [R8, S15](bugs/R8-a-snapshotter-that-missed-a-rollback.md) A snapshotter on the older binary could never get past a rollback that it had missed
- [R9](bugs/R9-a-witness-with-a-full-disk.md) A witness whose disk was full did not come back from a fence
- [R10](bugs/R10-a-dead-link-is-kept-for-ever.md) A front end kept a dead link for ever, and never found the replica that had come back
- [R11](bugs/R11-a-wrong-head-is-kept-for-ever.md) One wrong reading of the head disabled a replica until its process was restarted
- [R12](bugs/R12-a-pause-makes-a-sound-witness-rebuild.md) After one witness had been fenced and stopped, a pause in another made the third throw its core away
- [R13](bugs/R13-waiting-for-a-snapshot-that-needs-the-waiter.md) A witness that the venue was waiting for waited 4 s for a snapshot that could not be certified without it
- [R14](bugs/R14-the-working-link-is-given-up.md) When a machine stopped, a front end could close its only working link and miss output
- [R15, K32](bugs/R15-saving-stops-the-core-too-long.md) Saving a snapshot stopped a risk replica for 2.7 s at five million orders
- [R16](bugs/R16-no-attestations-for-a-replay.md) A replica that was behind had no attestations for what it replayed, and overfilled its rings
- [R17](bugs/R17-a-relays-shared-memory-was-deleted.md) Once a relay's file in /dev/shm was deleted, no replica of that machine could start, and the relay said "ready"
- [R18](bugs/R18-a-replaying-snapshotter-lost-output.md) Snapshotters that were restarted during a long replay lost output that the stream had held
- [R19](bugs/R19-a-slow-replay-was-not-skipped.md) A replica went on with a slow replay although a later snapshot was on offer
- [R20](bugs/R20-three-gaps-in-starting-from-snapshots.md) Three gaps in how a replica starts from a snapshot
- [R22](bugs/R22-an-old-disk-replaced-the-venues-state.md) One replica's old disk replaced the venue's state
- [R23](bugs/R23-a-gap-in-the-archive-was-never-replayed.md) Output was `gone` although the stream still had its records
- [R24](bugs/R24-history-went-behind-one-archive.md) With one snapshotter away, history was dropped behind a single copy of its output
- [R25](bugs/R25-a-replicas-own-pause-passed-for-a-stall.md) A replica that woke from a pause could close its roles before it had heard from the witnesses
- [R26](bugs/R26-a-last-state-was-deleted-on-a-peers-word.md) The last state was deleted on a peer's word
- [R27](bugs/R27-a-wrong-witness-was-not-reported.md) A witness that had gone wrong was not reported
- [R28](bugs/R28-a-brief-full-disk-left-one-copy.md) A disk that was full for seconds left one copy of undelivered fills
- [R29](bugs/R29-a-witness-replayed-another-clusters-relay.md) A witness replayed the stream of another cluster's relay
- [R30](bugs/R30-the-runbook-left-clients-waiting-for-gone.md) After the runbook had taken a dead snapshotter out, `gone` was never said
- [R31](bugs/R31-the-older-binary-after-both-snapshotters-disks.md) After the way back, losing both snapshotters' disks stops them at every start
- [R32](bugs/R32-a-sound-relay-followed-a-forked-one.md) A sound relay followed one whose history had parted from the venue's
- [R33](bugs/R33-a-front-end-outlived-given-up-records.md) A front end that outlived given-up records joined two histories
- [R34](bugs/R34-a-replica-learned-of-a-timeline-late.md) A replica learned of a new timeline up to 25 ms late
- [R35](bugs/R35-two-relays-on-sibling-branches.md) A replica flipped between two relays on sibling branches
- [RC1](bugs/RC1-orders-behind-a-slow-logon-executed-late.md) Orders behind a slow Logon executed late
- [RC3](bugs/RC3-two-old-disks-lost-an-order.md) Two old disks and late relays lost an order with no operator
- [RC4](bugs/RC4-override-passed-over-a-stopped-relay.md) `override` gave up an order that a stopped relay held
- [RC5](bugs/RC5-a-long-reference-paid-twice.md) A retyped reference of 129 characters paid twice
- [RD1](bugs/RD1-closed-https-connections-still-counted.md) The web server went on counting HTTPS connections that their client had closed
- [S1](bugs/S1-erasing-a-copy-erased-the-original.md) `down --erase` on a copy of a cluster's directory deleted the original
- [S2](bugs/S2-a-failed-up-erased-history.md) A first `up` that failed erased history that it had not made
- [S3](bugs/S3-down-missed-a-running-cluster.md) Through a link, `down` missed a running cluster and erased it while it traded
- [S4](bugs/S4-a-reference-depended-on-the-locale.md) A transfer's reference depended on the locale, so a repeat moved the money twice
- [S5, K14](bugs/S5-a-front-ends-key-ruled-the-venue.md) any node's key was good for every port and every ID, and could not be revoked
- [S7](bugs/S7-a-trader-forged-lines-in-replay.md) Any trader could forge lines in `replay`
- [S8](bugs/S8-a-revoked-operator-returned.md) a machine set up as the runbook said obeyed operators whose keys were revoked
- [S9, K19](bugs/S9-keys-expired-unannounced.md) all keys and authorities expired on one day, with no warning and no way to renew them
- [S10](bugs/S10-a-new-authority-made-no-keys.md) after a new authority was made, `keys` left every key as it was, and the change could not be rolled
- [S11](bugs/S11-password-hashes-were-readable.md) fast hashes of every password were readable by every local user, printed in dumps, and needed by front ends
- [S13](bugs/S13-drain-into-a-full-front-end.md) `drain` said that a front end could stop when the others were full
- [S14](bugs/S14-two-drains-closed-the-venue.md) Two `drain` commands at once closed the venue, and left it closed
- [S16](bugs/S16-traders-locked-the-operator-out.md) traders within their limits took every place for queries, and the operator's commands failed
- [S17](bugs/S17-a-changed-password-was-reported-wrong.md) if its answer was lost, `change-password` said that the password was wrong, although the change was made
- [S18](bugs/S18-a-symbol-of-digits-named-another-listing.md) A symbol of up to four digits named another listing
- [S19](bugs/S19-an-order-was-said-to-rest.md) `order` said that an order rested, and then cancelled it by logging out
- [S20](bugs/S20-tools-passed-without-hearing-the-nodes.md) `readdress` and `hashes` passed the runbooks' tests without having heard the nodes
- [S22](bugs/S22-a-venue-with-no-front-end-was-ready.md) An upgrade from a build without front ends left a venue that was ready and served nobody
- [S23](bugs/S23-a-copy-of-a-key-acted-for-the-originals-sessions.md) a copy of a running front end's key could act as any session that had logged in there, the operator's too
- [S25](bugs/S25-a-refusal-was-reported-as-silence.md) A query that was refused was reported as "no front end answered"
- [S26](bugs/S26-the-runbook-threw-away-undelivered-output.md) The runbook for records that are lost for good threw away all undelivered output
- [S27](bugs/S27-a-revocation-that-reached-nobody.md) `status` did not warn of a revocation that had been copied to no machine
- [S28](bugs/S28-a-revocation-was-lost.md) Of several `keys --revoke` at once, one was reported as done and lost
- [S29](bugs/S29-set-index-named-the-wrong-price.md) `set-index` said that the venue had taken one price, while the index moved to another
- [S30](bugs/S30-a-backup-of-links-was-written-over.md) A backup of hard links was written over
- [S31](bugs/S31-two-witness-commands-went-below-three.md) Two `witness --remove` at once left two witnesses
- [S32](bugs/S32-history-needed-every-snapshotter.md) The tools of history failed while one snapshotter was down
- [S33](bugs/S33-the-durability-test-had-thirty-seconds.md) `DurabilityTest` failed whenever it traded for more than 30 s
- [S34](bugs/S34-an-empty-list-of-books-meant-all.md) An empty list of books switched them all
- [S35](bugs/S35-rollback-went-by-an-old-answer.md) `rollback` could say that there was nothing to roll back
- [S36](bugs/S36-a-failed-up-erased-what-was-confirmed.md) A first `up` that failed erased what had been confirmed meanwhile
- [S37](bugs/S37-members-and-witness-ignored-drains.md) `members` and `witness` counted on nodes that had been drained
- [S38](bugs/S38-drain-forgot-members-outside-the-file.md) `drain` broke a quorum if a dead member was not in the cluster file
- [S39](bugs/S39-changed-passwords-held-up-logins.md) After `change-password`, failovers were late and a stranger could hold up every login
- [S40](bugs/S40-replay-of-files-ignored-its-options.md) `replay --files` ignored `--outputs`, `--order` and `--diff`
- [S41](bugs/S41-removing-a-node-that-was-no-witness.md) `witness --remove` said of any node that it was no longer a witness
- [S42](bugs/S42-an-unfinished-drain-gave-no-reason.md) A drain that could not finish gave no reason
- [S43](bugs/S43-refused-keys-looked-like-a-dead-venue.md) An operator whose keys were out of date was told that the venue was down
- [S44](bugs/S44-a-drain-deposed-a-healthy-leader.md) A drain of any node could depose a healthy leader
- [SE1](bugs/SE1-a-lost-promotions-greeting-still-counted.md) The greeting of a promotion that had lost still counted
- [SE2](bugs/SE2-a-replaying-leader-began-a-timeline.md) A leader that had yet to replay its log began a needless timeline
- [SE3](bugs/SE3-the-best-log-could-not-reach-its-term.md) After an override or a promotion, the member with the best log was not elected
- [SE4](bugs/SE4-override-passed-over-salvaged-records.md) An override gave up records that a relay had set aside, without a word
- [SE5](bugs/SE5-an-unmounted-relays-ring-was-deleted.md) A relay deleted the ring of a killed neighbour whose volume was unmounted
- [SE6](bugs/SE6-replay-printed-a-stack-trace-at-damage.md) `replay --files` printed a stack trace at damage
- [SE7](bugs/SE7-a-lone-sequencer-vouched-for-itself.md) A lone sequencer vouched for itself
- [SQ1](bugs/SQ1-one-full-disk-cancelled-every-order.md) One full disk of three cancelled every order once a sequencer had been removed
- [SQ2](bugs/SQ2-relays-kept-the-old-voters.md) After a put-back, relays ignored changes of the members
- [SQ3](bugs/SQ3-a-new-name-lost-the-logs.md) Changing `name` in the cluster file made every log count as lost
- [SQ4](bugs/SQ4-an-old-disk-won-after-a-put-back.md) After a put-back, an old disk won the election
- [T1](bugs/T1-a-restart-grew-with-uptime.md) A restart took longer, the longer the venue had run
- [T2](bugs/T2-a-snapshot-forgot-a-blank-row.md) A replica that had loaded a snapshot differed from the others, and halted at every start
- [T3](bugs/T3-a-login-at-the-start-of-an-outage.md) A login at the start of a long outage was told to give up
- [T4](bugs/T4-term-and-vote-could-race.md) Term and vote could change under two different locks
- [T5](bugs/T5-a-failed-election-or-handover-stuck.md) A failed handover or election could stop the venue
- [T7](bugs/T7-a-pause-of-the-machine-deposed-the-leader.md) A pause of the whole machine deposed the leader, and failed `MemberChangeTest`
- [T8](bugs/T8-slow-members-never-finished-an-election.md) Slow members never finished an election, and `DurabilityTest`'s tracer starved them
- [TC1](bugs/TC1-a-cancel-before-a-logout-was-dropped.md) A cancel just before a Logout was dropped
- [TC2](bugs/TC2-lookups-held-up-cancels.md) Lookups held up a `cancel-all` and the balance
- [TC3](bugs/TC3-a-reset-in-lost-history-hid-the-loss.md) A reset in lost history hid the loss
- [TC5](bugs/TC5-a-firm-was-told-to-void-reports-that-stood.md) A firm was told to void reports that stood
- [TC6](bugs/TC6-cancel-all-over-the-rate.md) `cancel-all` on a halted book succeeded for a key that was over its rate
- [TC7](bugs/TC7-a-link-id-was-cut-short.md) An `orderLinkId` with a semicolon found another order
- [TC8](bugs/TC8-an-old-connection-cancelled-the-new-ones-orders.md) An old FIX connection cancelled the new one's orders
- [TC9](bugs/TC9-a-liquidations-order-stayed-open-in-fix.md) A liquidation's order stayed open in a trader's FIX reports
- [TO1](bugs/TO1-a-sound-backup-restored-a-dead-venue.md) A backup that passed `--verify` restored a venue that never started
- [TO2](bugs/TO2-a-restore-stranded-the-sql-history.md) After a restore, the SQL history could not go on
- [TO3](bugs/TO3-a-move-lost-migrated-responses.md) A planned move lost the responses that a migration had carried over
- [TO5](bugs/TO5-overlapping-commands-undid-each-other.md) `resume --all` opened a book that had just been halted
- [TO6](bugs/TO6-a-restore-lost-responses-that-it-would-make-again.md) A restore lost responses that it had said it would make again
- [TR1](bugs/TR1-a-self-cross-moved-an-auctions-price.md) An account's own bid and ask moved an auction's price
- [TR2](bugs/TR2-an-outage-used-up-a-tags-two-minutes.md) An outage of the witnesses used up a tag's two minutes
- [TR3](bugs/TR3-a-stop-cut-to-a-small-position-was-refused.md) A stop that was cut to a small position was refused
- [U1](bugs/U1-another-transfer-passed-for-a-repeat.md) Another transfer under a used reference got the answer of a true repeat
- [U2](bugs/U2-a-padded-reference-paid-again.md) A reference with a blank before or after it paid again
- [U3](bugs/U3-a-restored-venue-forgot-silently.md) A restored venue let a client keep a fill that no longer existed
- [U4](bugs/U4-a-liquidation-went-unheard.md) A liquidation was reported only to the account's first session, even a disabled one
- [U5](bugs/U5-a-price-could-not-pass-its-ceiling.md) A price that rose twenty times could not be set
- [U6](bugs/U6-trailing-zeros-changed-a-market.md) Trailing zeros in a tick or a lot changed the market, or were refused
- [U7](bugs/U7-a-market-orders-minimum.md) A market order's minimum was judged at the band's edge
- [U8](bugs/U8-the-python-client-hid-the-last-fill.md) `trade.py` never showed its last order's fills
- [U9](bugs/U9-a-mistyped-logon-got-no-reason.md) A mistyped FIX Logon was closed without a reason
- [U10](bugs/U10-files-as-people-save-them.md) Files were refused without their cause, or misread
- [U11](bugs/U11-balances-changed-silently.md) Funding and transfers changed a balance, and no message said so
- [U12](bugs/U12-positions-opened-with-nobody-liquidating.md) Positions kept opening while nobody was liquidating, and a dead price feed raised no alert
- [U13](bugs/U13-an-engine-resumed-across-lost-history.md) After history was lost, a stock FIX engine retried until its number fitted
- [U14](bugs/U14-clients-sent-passwords-in-plain-text.md) Our clients sent the password in plain text by default
- [U15](bugs/U15-history-went-too-soon.md) By default the audit trail went within an hour of peak, and unfetched fills within a weekend
- [U16](bugs/U16-imminent-loss-paged-nobody.md) Imminent loss paged nobody, and the units did not wait for the clock
- [U17](bugs/U17-nothing-froze-withdrawals.md) An account under the kill switch could still be withdrawn from
- [U18](bugs/U18-every-release-had-one-name.md) Every release had the same name, and the build failed on JDK 25
- [U19](bugs/U19-a-command-logged-a-program-out.md) A staff command logged the custody program out
- [U21](bugs/U21-a-nameless-client-resumed-across-a-loss.md) A client that named no timeline resumed across lost history
- [U30](bugs/U30-no-command-worked-without-a-risk-replica.md) With no risk replica, a trader could not close from the command line
- [UP1](bugs/UP1-an-undo-deleted-a-replicas-new-files.md) `migrate --undo` deleted a replica's new snapshots and archives
- [UP2](bugs/UP2-an-added-node-blocked-the-undo.md) A migration could not be undone once the history node had been added
- [UP5](bugs/UP5-no-way-back-after-the-history-was-down.md) The roll back failed, and blamed the snapshots, if the history was down during `rollback`
- [UP6](bugs/UP6-rehearse-failed-on-a-migrated-venue.md) `rehearse` failed on a migrated venue
- [UP7](bugs/UP7-a-failed-snapshot-was-not-tried-again.md) `snapshot` hung when one of the two snapshotters could not write
- [V1](bugs/V1-an-upgraded-sequencer-diverged.md) An upgraded sequencer diverged
- [V2](bugs/V2-two-releases-could-not-feed-one-front-end.md) Replicas of two releases could not feed one front end
- [V3](bugs/V3-an-order-failed-after-a-restore.md) After a restore, `meridian order` failed although its order rested
- [V4](bugs/V4-the-archive-lacked-a-jar.md) The release's archive lacked a jar
- [VW1](bugs/VW1-a-take-profit-widened-a-stop-loss.md) A take-profit let a stop-loss sell at the band's edge
- [VW2](bugs/VW2-a-take-profit-blocked-a-close.md) A healthy trader's close was rejected beside a take-profit
- [VW3](bugs/VW3-one-stop-loss-still-cancelled-another.md) Beside a reduce-only take-profit, one stop-loss cancelled another
- [VW4](bugs/VW4-a-restarted-server-rejected-a-spot-stop.md) After a web server's restart, a sound stop on spot was rejected
- [VW6](bugs/VW6-a-tickers-low-rose.md) A ticker's low of the day rose after deleveraging
- [W1](bugs/W1-a-lost-order-id-named-another-order.md) A lost `orderId` came to name another order
- [W2](bugs/W2-a-new-stream-got-a-fill-without-its-name.md) A new private stream got an earlier fill without its `orderLinkId`
- [WB1](bugs/WB1-one-order-stopped-the-history.md) One order stopped the history for good
- [WB2](bugs/WB2-a-transfer-was-missing-from-the-ledger.md) A transfer was missing from the ledger
- [WB3](bugs/WB3-a-filled-order-had-no-fill.md) A filled order had no fill
- [WB4](bugs/WB4-ccxt-stopped-paging.md) ccxt stopped paging through ended orders
- [WB5](bugs/WB5-prune-orders-deleted-a-live-order.md) `prune-orders` deleted the history of a live order
- [WB6](bugs/WB6-keys-starved-each-other.md) An account's keys starved each other
- [WB8](bugs/WB8-an-old-book-was-served.md) An old book was served as new
- [WB9](bugs/WB9-a-hung-database-hid-balances.md) A hung database hid the balances
- [WB10](bugs/WB10-an-order-filled-after-cancel-all.md) An order filled after `cancel-all` had succeeded
- [WB11](bugs/WB11-paging-swallowed-the-notice.md) ccxt's paging swallowed the notice of a loss
- [WB12](bugs/WB12-fills-passed-for-liquidations.md) Fills passed for liquidations and for funding
- [WB13](bugs/WB13-open-orders-vanished.md) Open orders vanished from ccxt
- [WB14](bugs/WB14-dollars-bought-coins.md) An amount of dollars bought that many coins
- [WB15](bugs/WB15-a-position-on-both-sides.md) A reversed position was on both sides
- [WB16](bugs/WB16-a-statement-of-undone-records-had-no-warning.md) A statement of undone records had no warning
- [WB17](bugs/WB17-one-order-had-two-values.md) One order had two values
- [WB18](bugs/WB18-restoring-the-database-doubled-deposits.md) Restoring the database doubled deposits
- [WB19](bugs/WB19-funding-rates-were-skipped.md) Funding rates were skipped
- [WH1](bugs/WH1-a-private-stream-outlasted-its-records.md) A private stream stayed open although its records had stopped
- [WH2](bugs/WH2-a-spot-stops-direction-was-guessed.md) A sound stop on spot was rejected, because its direction was guessed
- [WH3](bugs/WH3-a-ticker-counted-deleveraging.md) A ticker took its last price, high and low from deleveraging
- [WH4](bugs/WH4-reads-of-the-history-were-ten-seconds-old.md) Reads of the history could be 10 s old, and did not say so
- [WH5](bugs/WH5-sums-overflowed-in-sqlite.md) `statement`, `reconcile` and the web ledger failed on large turnover in SQLite
- [WH6](bugs/WH6-the-history-waited-for-ever-on-postgresql.md) The history could wait for ever on PostgreSQL
- [WH7](bugs/WH7-an-older-dump-stopped-the-history.md) A dump of 0.4.0 that was loaded with `--clean` stopped the history for good
- [WH8](bugs/WH8-cancel-all-passed-over-a-relisted-book.md) `cancel-all` passed over a symbol that had just been listed again
- [X1](bugs/X1-override-did-not-ask-a-relay-that-was-down.md) `override` did not ask a relay that was down
- [X4](bugs/X4-damage-on-every-holder.md) Damage that passes for a torn tail on every holder loses an order
- [X5](bugs/X5-a-raft-log-was-taken-on-trust.md) A Raft log without its own files was taken on trust
- [X6](bugs/X6-three-lost-disks-lost-kept-responses.md) Three lost disks lost responses that were within the retention period
- [X9](bugs/X9-an-auction-had-a-second-price.md) An auction traded at a second price
- [X10](bugs/X10-a-nodes-message-is-numbered-twice.md) A node's own message can be numbered twice after a put-back
- [X12](bugs/X12-a-killed-relay-forgot-its-last-records.md) A killed relay forgot records that clients had heard of
- [X18](bugs/X18-misleading-diagnostics.md) Some diagnostics mislead while disks are stalled or full
- [X19](bugs/X19-given-up-records-held-up-a-start.md) A relay's abandoned records held up a start
- [X20](bugs/X20-a-damaged-archive-disconnects-readers.md) A damaged archive beside a fenced snapshotter disconnected readers
- [X23](bugs/X23-a-poisoned-login-cannot-be-rejected.md) A poisoned login could not be rejected
- [X26](bugs/X26-some-state-is-not-counted.md) Some state was not counted against the heap
- [X27](bugs/X27-an-old-node-can-start-after-an-activation.md) An old sequencer, relay or front end can start after an activation
- [X28](bugs/X28-a-relay-deleted-a-living-relays-memory.md) A relay deleted the shared memory of a living one
- [X31](bugs/X31-a-shut-out-disk-blocked-the-next-start.md) A disk that was shut out blocked the next start
- [X48](bugs/X48-checks-were-loosened-after-failed-runs.md) Two checks were loosened after runs had failed by them
- [X49](bugs/X49-no-build-ran-beside-the-last-release.md) No build ran the checkout beside release 0.4.0
- [X50](bugs/X50-fixes-without-a-test.md) Five fixes had no test
- [Z2](bugs/Z2-an-auction-gave-icebergs-away.md) An auction's updates gave icebergs away
- [Z7](bugs/Z7-a-key-reached-sub-accounts.md) An API key could read sub-accounts and move their funds
- [Z11](bugs/Z11-a-hung-fix-front-end-kept-orders-for-15-seconds.md) A FIX front end that hung kept its sessions' orders for 15 s
- [CE1](bugs/CE1-the-model-shared-a-ticks-cancels.md) The reference model shared a tick's cancels with its liquidations
- [KR1](bugs/KR1-a-live-order-was-called-unknown.md) A replace was told that a live order was unknown
- [SG1](bugs/SG1-a-stale-snapshotter-kept-a-backups-files-fresh.md) A stale snapshotter kept a backup's files looking fresh
- [SG2](bugs/SG2-commands-waited-for-postgresql-for-ever.md) Commands waited for PostgreSQL for ever
- [SG3](bugs/SG3-a-repeated-promotion-waited-for-its-own-stream.md) A repeated `promote` waited for the stream of its own promotion to stop
- [SG4](bugs/SG4-a-sequencer-took-the-old-sites-checkpoint.md) A sequencer that had missed a promotion took the old site's checkpoint, and never became ready
- [SG5](bugs/SG5-a-standbys-sequencers-seemed-to-win-and-to-lag.md) A standby's sequencers seemed to win elections, and to be ready far behind
- [UG1](bugs/UG1-keys-were-signed-with-another-key.md) Keys were signed with another authority's key
- [UG2](bugs/UG2-tools-trusted-a-retired-authority.md) Web servers and price feeds trusted a retired authority
- [SG6](bugs/SG6-a-replica-without-a-relay-exited-with-1.md) A replica whose cluster file gave it no relay exited with 1
- [FD1](bugs/FD1-a-kept-report-could-not-be-fetched.md) With one replica dead, reports that were kept could not be fetched
- [FD2](bugs/FD2-a-quiet-firm-got-no-drop-copy.md) With one replica dead, a quiet firm that restarted got no drop copy
- [FD3](bugs/FD3-an-expired-feed-looked-quiet.md) With one snapshotter dead, an expired feed looked like a quiet market
- [FD4](bugs/FD4-a-snapshot-froze-the-feeds.md) A snapshot of a long level could hold up a front end's feeds
- [KD3](bugs/KD3-a-date-was-refused-on-a-migrated-venue.md) A migrated venue refused a date as a reference, for any account and amount
- [RE1](bugs/RE1-a-take-profit-got-a-stop-loss-cancelled.md) A tiny released take-profit got one stop-loss cancelled by another
- [RE2](bugs/RE2-a-lapsed-order-kept-its-owner-out-of-an-auction.md) A lapsed order kept its owner's next order out of an auction
- [RR2](bugs/RR2-a-question-about-an-unlisted-book.md) A front end's question about an unlisted book ended a replica
- [SG7](bugs/SG7-an-empty-list-of-roles-made-an-administrator.md) A list of only commas counted as no option at all
- [SG8](bugs/SG8-pruning-took-orders-that-had-traded.md) `prune-orders` deleted events of orders that had traded before the database began
- [UG3](bugs/UG3-the-standbys-relays-were-not-asked.md) `override` and `put-back` did not ask the standby's relays
- [UG4](bugs/UG4-a-refused-activation-halted-the-old-release.md) An activation of version 5 that was refused halted release 0.4.0
- [UG5](bugs/UG5-a-restore-dropped-responses-that-the-venue-kept.md) A restore dropped responses that the venue still kept
- [KD1](bugs/KD1-a-line-passed-over-the-first-in-the-ranking.md) A line for deleveraging passed over the first in the ranking
- [KF1](bugs/KF1-a-login-passed-for-proof.md) The web server served an old book as new again
- [KF3](bugs/KF3-a-measuring-firm-was-ended.md) A firm that measured its lag as documented was still ended for lateness
- [LN1](bugs/LN1-a-tag-with-a-tilde-was-hidden.md) The web API hid every tag that began with a tilde
- [LN2](bugs/LN2-a-released-stop-left-its-list.md) A released stop ended in another list than the one that had shown it
- [KF2](bugs/KF2-a-kill-switch-on-probation-was-ignored.md) A kill switch on probation was answered, and cancelled nothing
- [KF4](bugs/KF4-a-slow-logon-hid-a-clock-set-back.md) A slow Logon hid a later step of the clock
- [KF5](bugs/KF5-private-streams-closed-at-a-failover.md) Private web streams were closed when one front end hung
- [KO1](bugs/KO1-an-unfinished-promotion-blocked-the-old-site.md) A promotion that was never finished kept a new disk out, and blocked every move
- [KO2](bugs/KO2-the-old-site-did-not-ask-the-new-sites-relays.md) The old site confirmed requests although the promoted site's relays were within reach
- [KO3](bugs/KO3-the-old-site-put-back-the-new-sites-records.md) The old site put back the promoted site's records, and both sites led
- [LD1](bugs/LD1-a-flipped-bit-left-a-part-sound.md) A test's flipped bit could leave a backup sound
- [SY2](bugs/SY2-expired-output-failed-a-restore.md) Damage to expired output failed a restore
- [FY1](bugs/FY1-recovery-kept-an-engine-out.md) A firm's recovery connections kept its engine out
- [FY2](bugs/FY2-cancel-all-of-one-halted-book.md) A `cancel-all` of one halted book failed even if nothing was open
- [TO4](bugs/TO4-a-rollback-to-version-3-ends-safeguards-silently.md) Going back to cluster version 3 ends protections and timers silently
- [TA1](bugs/TA1-the-lead-stayed-at-a-site-that-could-not-trade.md) The lead stayed at a site that could not trade
- [RF1](bugs/RF1-an-unstamped-probe-vouched-for-a-foreign-log.md) A leader that had fetched a checkpoint vouched for another venue's log
- [RF2, RF3](bugs/RF2-the-lead-went-back-to-a-stalled-disk.md) Two needless waits after a change of leader
- [TA2, TA3](bugs/TA2-a-promotion-dropped-what-the-arbiter-held.md) A promotion dropped what the arbiter held
- [X7](bugs/X7-a-forced-undo-reuses-numbers.md) A forced undo of a migration gives up records and reuses their numbers
- [PC8](bugs/PC8-strict-clients-refused-the-certificates.md) Strict TLS clients refused the venue's certificates
- [PC13](bugs/PC13-a-pasted-certificate-was-refused.md) A pasted certificate was refused, and other ordinary input was misread
- [CN1 to CN9](bugs/CN1-the-console-misjudged-the-venue.md) The console misjudged the venue, and showed what it did not know
- [PC1](bugs/PC1-the-web-showed-books-that-never-were.md) The web API showed books that never existed
- [PC2](bugs/PC2-cancel-all-on-spot-took-stop-losses.md) `cancel-all` on spot cancelled stop-losses
- [PC5](bugs/PC5-a-delisted-book-hid-the-live-one.md) A delisted book hid the live one from ccxt
- [PC6](bugs/PC6-candles-were-empty-after-a-trade.md) Candles were empty although the book had traded
- [PC11](bugs/PC11-the-position-stream-had-no-entry-price.md) The `position` stream had no `entryPrice`, and other small differences from Bybit
- [PC12](bugs/PC12-ids-depended-on-the-locale.md) Ledger IDs depended on the server's locale
- [KN7](bugs/KN7-one-key-displaced-the-memory-of-auths.md) One key displaced the memory of others' auths
- [KN8](bugs/KN8-a-rewound-history-named-the-wrong-time.md) A rewound history named the wrong time
- [KN9](bugs/KN9-ccxt-held-a-position-twice.md) ccxt held a position twice
- [ST1](bugs/ST1-readers-kept-a-trader-from-cancelling.md) Readers kept a trader from cancelling
- [ST2](bugs/ST2-a-makers-history-held-up-other-accounts.md) A market maker's `order/history` failed, and held up other accounts
- [X14](bugs/X14-wrong-reports-in-a-starved-move.md) A check reported wrong reports during a move on full processors
- [X15](bugs/X15-violations-of-an-unknown-kind.md) One starved run had violations of an unknown kind
- [X17](bugs/X17-like-orders-in-one-millisecond.md) Two like orders that are signed in one millisecond count as one
- [RU1](bugs/RU1-the-model-forgot-the-wrong-name.md) The reference model forgot the wrong name when the lines were full
- [TA5](bugs/TA5-a-roll-changed-a-fix-report.md) A roll changed a FIX report that had been sent
- [TT2](bugs/TT2-a-refused-order-left-its-stop.md) An order that was not carried out left its stop
- [TT3](bugs/TT3-three-faults-of-attached-stops.md) Three small faults of attached stops and leverage
- [TU1](bugs/TU1-a-lost-accounts-id-went-to-a-stranger.md) A lost account's ID went to a stranger
- [TU2](bugs/TU2-a-held-withdrawal-was-debited-again.md) A held withdrawal was debited again
- [WB1](bugs/WB1-a-rejected-fix-order-left-its-stops.md) A FIX order that got a session's Reject left its stops to the next order
- [LK1](bugs/LK1-no-receipt-after-a-missed-repeat.md) No FIX receipt was kept for a minute after a repeat that was missed live
- [DE1](bugs/DE1-a-damaged-old-entry-halted-the-leader.md) A damaged old entry halted the leader
- [BG1](bugs/BG1-a-thread-that-caught-up-dropped-wanted-runs.md) A thread that was catching up dropped messages that a subscriber wanted
- [BG2](bugs/BG2-cancels-by-name-counted-as-waste.md) Cancels by name counted as waste
- [TW1](bugs/TW1-a-slow-third-witness-stalls-a-failover.md) A slow third witness stalls the venue when a quick one is lost
