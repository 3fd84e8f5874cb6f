# 1110: What limits a crash on one machine

## The problem

`crash.toml` shed 11 to 30% on one machine, at 79 to 93 µs a request. No thread averaged over 70% of a processor, so it seemed that admission shed while the venue had room. The goal was 45 µs with nothing shed.

## Method

[venue-profile](../experiments/venue-profile) now prints a line for each second. All runs were on fresh virtual machines with 32 processors of Zen 3, which also made the load, and were stopped before the check.
The first six were whole runs, of 908eb3d2 and 61da1fc0 in turns. The others had the first 15 or 20 s of the fall, with the machine's memory touched beforehand, and are one run each.

## What limits it

**The machine is full.** 28 of its processors are busy, 3.5 are idle, and the threads wait for 15 more. The venue takes 19.5 and the load 7.6.
A thread that runs for 67% of the time and waits for a processor for 25% has no room, which is what the averages hid. Every shed order was refused by the client library after `overloaded`, and the desks shed next to none themselves.

| Seconds of the fall | Executed a second | The limit | How we know |
|---|---|---|---|
| 1 to 3 | 150,000 to 260,000 | The witnesses' deciding threads | They are a whole window behind, which is 25,000 to 40,000 records. A request takes them 3 µs, against 2.3 later. Compilers take 5 processors in the first second |
| 8 to 30 | About 275,000 | The deciding thread of the faster risk replica | It is 100,000 to 200,000 records behind, and runs or waits for 93 to 100% of the time. The witnesses are under 15,000 behind, and the windows nearly empty |
| Later | 300,000 | None | |

The host withheld 28 s or more from three of the whole runs, and they shed 5 to 13%. We have the seconds of two, and both met the second limit. The quiet three shed 1 to 2%, and in the one whose seconds we have, risk was at most 65,000 behind.

**So admission does not shed while the venue has room.** It does make a sawtooth: in some seconds only 170,000 to 200,000 are executed, while the risk replica makes up 80,000 records. That replica is full in those seconds too, so a smoother rule would execute no more.

## The account

These are from a whole run that executed 296,000 a second, and from which the host withheld 5 s.

| Part | Processors | µs a request | Its floor |
|---|---|---|---|
| Desks, in the kernel | 5.8 | 19.6 | This is the floor, while each session has a connection. A request makes 2.3 packets with data and 1.5 bare acknowledgements, and no system call is needless ([532](532-the-floor-of-a-request.md)) |
| Desks, our own code | 2.2 | 7.4 | Mostly first touches of two dozen objects. In a profile at two fifths of the size, no method has over 1.4% of the thread |
| Five deciding threads | 3.4 | 11.4 | 7, at the 1.4 µs that the core takes alone |
| Five publishers | 1.2 | 4.1 | |
| The roles gateway, market data and drop copy | 1.4 | 4.6 | |
| Front ends for feeds and clearing | 1.4 | 4.8 | |
| The archives of two snapshotters | 0.9 | 3.1 | |
| Two risk roles | 0.5 | 1.7 | |
| Sequencers | 1.25 | 4.2 | |
| Relays, and the witnesses' background | 0.4 | 1.4 | |
| Compilers, with the load's | 0.9 | 3.1 | None |
| **All** | **19.4** | **65** | |

No kind of process spent 0.05 processors on collecting, and nothing spins. The benchmark's own figure is higher, because it includes the calm that follows the fall.

Wake-ups are not the cost. On the full machine a deciding thread, a role and a desk each get a processor only 230 to 400 times a second, so they already work in batches of 3 to 4 ms.

**45 µs is out of reach for this layout and this workload.** Sockets and five bare cores are 27 µs. The other nine parts would have to shrink from 38 µs to 18, and none has a method that is worth over 1 µs.

## Compilers

The front ends' compilers were the largest part of the first seconds. They leave out no branch, but a class that has not been loaded still discards the code that names it, and the first backlog loads several.
The first time that a desk needs more than its 1,024 spare buffers, a range check in Netty's allocator discards every method into which that was inlined. Those methods are the largest.

Front ends and the load now have the replicas' limits on inlining, and never inline that allocator (`jvm/sockets.options`). The figures are processors.

| Compilers of | Before, in two runs | After, in three |
|---|---|---|
| Front ends for orders, in the first 3 s | 2.36, 1.68 | 0.63, 0.63, 0.68 |
| The load, in the first 3 s | 0.78, 0.49 | 0.26, 0.28, 0.28 |
| Front ends for orders, in the first 15 s | 0.57, 0.45 | 0.19, 0.18, 0.19 |
| Everything, in the first second | 5.8, 5.5 | 2.7, 2.3, 2.6 |

Two of the three had one more change from the table below. The two kinds of option were not timed apart. The threads for feeds became a tenth dearer, which is 0.07 processors. **The runs do not show that less is shed,** since that varied more with the host.

## What gained nothing, or was not kept

Quiet runs without a change executed 281,000 a second over 20 s, and 253,000 over 15 s.

| Option | Executed | Why not |
|---|---|---|
| Time slices of 0.5 ms for all but the desks | 235,000 over 20 s, against 237,000 on the same busy host | No gain |
| `nice 10` for compilers and background work | 278,000 over 20 s | No gain |
| Both, with `SCHED_BATCH` for the desks | 266,000 over 20 s | No gain |
| `nice -10` for the deciding threads | 291,000 over 20 s | Risk keeps up, and half as much is shed. But it needs a privilege, and p99 was no better |
| `nice -10` for sequencers, relays, publishers and gateways too | 298,000 over 20 s | It starves the sockets: p99 was 1.75 s, against 0.92 |
| Huge pages for `malloc` | 277,000 over 20 s | No thread changed |
| That, and the parallel collector with huge pages in front ends | 283,000 over 20 s | The desks' time changed by 2%, and the load's, which was left alone, by as much |
| Generational Shenandoah with huge pages in front ends | 269,000 over 20 s | Its compilers took 7 processors in the first second |
| Compiling five times sooner | 258,000 over 15 s, against 265,000 | More was compiled, and there were more traps |
| No branch left out in replicas | 246,000 over 15 s | It saves 0.13 processors of compiling, and [512](512-compiling-a-replica-in-small-pieces.md) found the core 8% slower for it |
| Reno instead of BBR on all sockets | 278,000 and 257,000 over 15 s, against 265,000 and 258,000 | Too small to resolve |
| **Three copies of the core,** with risk and snapshots on two of the witnesses | 289,000 over 15 s | Nothing was behind after the third second. But a majority of the witnesses then stops for snapshots and waits for its archive's disk, and a fault in risk takes a witness with it |

[A patch](../experiments/venue-profile/README.md#variants) has the switches for these.

We also had desks [touch their sessions ahead](../experiments/touching-sockets) again, deeper than in [068](068-what-a-socket-costs.md), since a full desk has ten times as many to overlap. The profile promised 9% of the thread.
In one run on a busy Zen 5 machine, two desks with it spent 38% of their time outside the kernel, and two without it 38 and 40%. That is at most 2%, for a method on five interfaces, so it was not kept.

## The whole, at the end

[Three checked runs](#the-three-checked-runs-of-eb404674) of eb404674 took turns with 908eb3d2, and show no gain. One was spoilt by its host. In the other two, the compilers of the front ends for orders took 0.77 and 0.78 processors in the first 3 s, against 1.2 to 1.9.
All compilers took 0.87 and 0.95 over the fall, against 1.08 to 1.19. The threads for feeds, clearing and the gateway role together took about 0.2 more, and the consensus 0.06 less.

**Those two runs had 2,497 and 207 late outcomes, against at most 17.** We did not see when they came. The second with the worst p99 was one of the first two of the fall, at 2.1 and 1.7 s. That commit also has a new consensus, a shorter path, shared connections and the options above, and none was taken out to find the cause. That is the next thing to do.

## Wrong guesses

- That the desks' small pages cost much. Their misses are of the cache, and most are the kernel's.
- That writing the archive past the page cache would save a third of it. That third was the first touch of a fresh virtual machine's memory. With the memory touched, writing and forcing are 17%.
- That short time slices would cut the waits of the light threads. With the machine nine tenths full, they changed nothing.

## The three checked runs of eb404674

Later runs have replaced these in the manual.

| Code | Late outcomes | Shed | Executed | p50 | p99 | Worst wait | µs a request | Withheld, s |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 (908eb3d2) | 14 | 16% | 247,000 | 283 | 1,319 | 2,884 | 84 | 63 |
| eb404674 | 2,497 | 15% | 249,000 | 238 | 1,327 | 3,113 | 83 | 95 |
| 0.5.0 | 17 | 16% | 246,000 | 272 | 1,196 | 2,425 | 86 | 85 |
| eb404674 | 207 | 6% | 282,000 | 140 | 897 | 2,458 | 78 | 7 |
| 0.5.0 | None, but the load was late 9 times | 11% | 263,000 | 176 | 1,036 | 2,490 | 81 | 41 |
| eb404674 | 1,114,239 | 75% | 52,000 | 1,483 | 7,832 | 15,532 | 138 | 1,074 |

The host withheld half of the processors from the last run, so it compares nothing. In the other two, this release had more late outcomes than 0.5.0, even on a quiet host, and the cause is not known.
