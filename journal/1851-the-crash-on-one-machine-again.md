# 1851: The crash on one machine, and processors for the deciding threads

## The problem

`crash.toml` should shed nothing on 32 processors that also make the load. [1422](1422-what-sheds-on-one-machine.md) found the machine full. We looked for processors to free, for bursts that a longer queue would carry, and at pinning. **None of these meets the goal.**

## Where the processors go

These are the first 16 s of the fall at d617d6c8e, on a virtual Zen 3 machine of 32 processors that ran nothing else. It executed 262,000 a second and shed 12% while its host withheld 0.4 processors. With 3.6 withheld it executed 181,000.
The table is of two further runs without the notice `overloaded`, which executed about 205,000 a second with 3.3 withheld. The parts of a thread are from the one that had a profiler.

| Part | Processors | Of which |
|---|---|---|
| Desks | 7.4 | Sending 47%, receiving 8%, and polling 4%. No method of ours has 2% |
| The load | 6.9 | Sending 37%, receiving 11%, and polling 5%. Its subscribers take 0.8 |
| Five deciding threads | 2.9 | |
| Compilers | 1.6 | In the first 3 s the desks' take 0.7, and the load's 0.4 |
| The roles gateway, market data and drop copy | 1.3 | |
| Front ends for feeds and clearing | 1.4 | |
| Five publishers | 1.1 | |
| Archives and risk roles | 1.1 | |
| Sequencers and relays | 1.1 | |
| Idle, while threads waited for 22 | 3.3 | |

Outside the kernel and the core, no method takes 0.12 processors. So we found nothing that [068](068-what-a-socket-costs.md), [532](532-the-floor-of-a-request.md) and [1110](1110-what-limits-a-crash-on-one-machine.md) had not tried.

## Processors for the deciding threads

[One experiment](../experiments/own-processors) changed among five variants every 3 s, in four overloads at 0c17a7694. Each variant had twelve turns. The host withheld five processors on average, and each cost 8%.
The last column is a fit that allows for that, and for the time within the fall. Its standard error is 4.5 points.

| Variant | Thousands executed a second | Processors idle | Against none |
|---|---|---|---|
| None | 200 | 4.5 | |
| `nice -5` for the deciding threads | 230 | 4.0 | +14% |
| Each has a processor that the rest of the venue leaves alone | 165 | 5.9 | -12% |
| The load leaves those alone too | 228 | 3.9 | +14% |
| Besides, sockets and the other threads have separate processors | 224 | 3.8 | +12% |

**None was kept.** Pinning gains only if every other program keeps off those processors, which a node cannot bring about, and otherwise it loses. Priority gains as much, but in 1422 it starved the desks and made outcomes late.
These turns were too short to show waits, so `nice -5` deserves whole runs. The machines show one thread for each core, so a whole core could not be tried.

On separate machines, a witness's deciding thread spent 10 to 27% of some seconds in the kernel, against 3 to 5% otherwise. Those machines spend 0.2 to 0.45 processors on interrupts, perhaps all on one, which the scheduler does not count. We did not establish that.

## A longer queue

A desk says `overloaded` once its backlog has grown to 400 ms, and clients then refuse most of the excess that it already holds. [A patch](../experiments/carrying-bursts) lets a backlog that grows slowly get longer. These runs are in simulated time.

| The longest backlog, ms | 400 | 550 | 700 |
|---|---|---|---|
| Refused, when 1.25 times capacity lasts 2 s | 15,933 | 0 | 0 |
| Refused, when 1.1 times lasts 4 s | 5,840 | 6,217 | 0 |
| Refused, when 1.4 times lasts 1.5 s | 20,103 | Not run | 13,740 |
| Worst wait in ms, of 20 elections of 900 ms at 1.1 and 1.2 times, half with a lost zone | 1,886 | 1,968 | 2,021 |

So admission does shed bursts that a queue could carry. But whatever it carries comes off the time that a failover has, and the promise of 2 s is the more important. It was not kept.

## What was kept

A deciding thread with a backlog woke its publisher after every fourth batch. The publisher now comes back by itself a millisecond after a full batch.
In two pairs of profiles of a witness that was fed a tape, waking took 1.11 and 1.15% of the deciding thread before, and 0.24 and 0.31% after. That does not show in a whole venue.

## The whole, at the end

These are whole, checked runs of `crash.toml`, in turns on such a machine. The new build is af06b2ce6, which also has the work on the core and on risk. Rates, p50 and p99 are of the fall, and times are in ms. No answer was wrong or missing.

| Build | Executed a second | Shed | p50 | p99 | Worst wait | Late outcomes | Withheld, s |
|---|---|---|---|---|---|---|---|
| 0.6.0 | 266,000 | 10.2% | 281 | 1,417 | 3,342 | 19 | 6 |
| New | 292,000 | 2.3% | 99 | 815 | 1,818 | 0 | 2 |
| 0.6.0 | 248,000 | 15.7% | 348 | 1,729 | 3,276 | 87 | 190 |
| New | 259,000 | 12.2% | 272 | 1,155 | 2,457 | 11 | 91 |
| 0.6.0 | 271,000 | 8.6% | 197 | 1,221 | 2,637 | 54 | 94 |
| New | 292,000 | 2.4% | 140 | 807 | 1,966 | 0 | 4 |

**The goal is missed.** The new build passed its check twice and 0.6.0 never, and only 0.6.0 had a risk replica too far behind. But the host withheld less from the new build in every pair, and the first run also paid for fresh memory. So these runs do not show that it executes more.

There was time for only one shortened pair each of `peak.toml` and `spot.toml`, and all four passed. At peak, p50 was 11.4 for 0.6.0 and 11.2 for the new build, and p99 was 53 and 30.
In the calm, p50 was 2.9 and 3.6, and p99 was 5.7 and 8.2, while the host withheld 0.4 and 10 s. **That calm traffic is no slower is therefore not shown.**

## Wrong guesses

- That the deciding thread waits for room in its hand-over. On separate machines that was full for 0.2% of the time.
- That it touches much fresh memory. It had 1,831 page faults in 11 million records.
