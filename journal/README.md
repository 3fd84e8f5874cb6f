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
