# 332: What each stage of output costs

## The problem

The whole venue must fit in 32 processors at 600,000 requests a second, which is 53 µs for a request. In a profile of `crash.toml` at 205,000 a second, the stages between the deciding threads and the clients of feeds and drop copy took 14 µs:

| Stage, in all its copies | µs for a request |
|---|---|
| Two archives | 4.0 |
| Four threads for feeds | 2.3 |
| Two threads for FIX | 2.2 |
| Three gateway roles | 1.9 |
| Hashing and rings in three witnesses; their attesting | 1.2; 0.7 |
| Three market data roles; three drop copy roles | 0.9; 0.7 |

No stage had ever been run at 600,000. [331](331-packing-the-archive.md) deals with the archive.

## Can each stage carry it?

[output-stages](../experiments/output-stages) plays the fall's output, in which a request makes 2.24 responses, 1.58 feed messages and 1.24 reports. It has real rings, links and sockets, but stand-ins for the roles' routing, and no clients.
On eight processors that other work shared, it carried 778,000 to 799,000 of 800,000 offered requests a second in six warm rounds, and lost nothing. The archive took 1.8 to 2.5 million a second, until all was durable.

| One copy of | Processor ns for a request, at 800,000 a second |
|---|---|
| Writing three rings | 240 to 330 |
| The gateway role, with eight desks | 580 to 820 |
| The market data role; the drop copy role | 160 to 220; 200 to 230 |
| A thread for feeds | 390 to 450 |
| A thread for FIX that has every firm | 870 to 1,000 |

So FIX is the first limit, at about a million a second in one front end. A third of the gateway role's time is system calls, whose number follows the blocks and the desks, and not the requests.

**The rig found a fault.** In its cold rounds, and whenever its thread for FIX was kept from a processor, both replicas dropped that thread's links, which would have disconnected every firm. A link could queue 32 MB, and that is a quarter of a second of this
traffic. A role's links now share 128 MB as well (`StalledFrontEndTest`). The figures above are from before that change, and both cold rounds lost their links.

## What we tried

| Change | Gain by itself |
|---|---|
| A message's checksum checks its bounds once, and not at each word (`WordSum`) | Writing the rings went from 311 to 381 ns down to 239 to 273, in two pairs of runs. Verifying them gained about a tenth of its samples |
| A decimal in FIX has its digits worked out once, for both sides of the point | A fill went from 496 and 503 ns to 383 and 388, with both builds running at once |
| A role touches a span of its ring line by line before it walks the entries | 4 and 12% of the samples in indexing, which is within the noise |
| A feed message is summed in a scratch buffer, and not read back from its run | 4 and 19% of the samples in appending, which is also within the noise |

We had expected to halve the roles' and the feeds' time, and did not. They wait for memory that another processor wrote, and for being woken, and neither got cheaper. The machine's load varied by more than the last two changes gained.

We did not make the threads for feeds skip books that nobody follows. It would save up to a processor in the benchmark, which has few subscribers, but a crowd that leaves a failed front end would then all need replays.

## Idle

An idle `./meridian up` took 1.16 processors 45 s after its start, **against a goal of 0.25.** Replicas and the front ends for feeds, queries and drop copy were 0.30 of that, without their compilers.
We stopped a role from napping for 10 ms after each lone tick, lengthened the nap of a front end with no client from 10 ms to 25, and had witnesses repeat themselves only when the stream stops. **That gained nothing that we could measure:**
the same threads took 0.29 and 0.27 in two runs afterwards, on a busy machine. The whole venue took 0.98 and 0.97, by gains in the sequencers.

A trace showed why. The idle sequence has about 33 blocks a second: 10 ticks, 8 heartbeats of risk, 7 announcements, 5 reports of disks and 3 of prices. Each passes through about 35 threads, and a wake-up costs about 90 µs on this virtual machine.
Pings between front ends and replicas, and the archives' heartbeats, are most of the rest. The next step is for the leader to hold those records for its next tick while the venue is idle.
