# 167. Market data, queries and drop copy from front ends

**Problem.** Subscribers connected to replicas, whose one thread ran the core and also copied every message to every subscriber. With 100 subscribers on a busy book a
replica followed 59,000 records a second, and with 400 it followed 14,000. A replica that was killed, paused or fenced took its subscribers with it, and `audience.toml`
never finished ([152](152-the-first-design-on-the-new-workloads.md)). The options below were only reasoned about, unless a run is mentioned.

## Sharing a feed

| Option | Why not, or why |
|---|---|
| Offer each message to each subscription, as before | 50 subscribers to the busiest book are 3 million calls a second |
| Reference-counted buffers, handed to every socket's queue | It saves one copy, which the kernel makes anyway. A slow reader would pin buffers, and the simulated links would need them too |
| **Keep the newest encoded bytes of each feed, and let a subscription be a number** | Chosen. Sending is one copy of a run. A slow reader costs no memory. Live output and catching up are the same code |

The kept bytes are needed in any case. A front end is always as far on as the faster of its two replicas, so a client that is only ever served by replays may never catch up.

A write costs about as much for one message as for a hundred. So a thread gathers news for 40 µs for each subscriber that it last wrote to. With two subscribers that adds nothing that can be measured.

Each thread has its own links to two replicas. One thread that received for all would halve the replicas' sending on a large machine, but would need a queue between threads, and every question would cross it twice.

## Snapshots

| Option | Why not, or why |
|---|---|
| The replica copies the book, as in [070](070-snapshots-while-trading.md), and sends it whole | A book of 200,000 orders is 7 MB, which holds up live output on that link. A question that is slow goes to both replicas, so both would make it |
| The front end keeps every book | A restarted front end would first have to fetch a million orders, for each thread |
| **The front end asks for one range of prices at a time, and applies the feed that came meanwhile** | Chosen. No question depends on an earlier one, so a replica may die in the middle |

## Loss of access

A disabled session must hear nothing from that record on. The old roles read the core before each send, and a front end has no core.

| Option | Why not, or why |
|---|---|
| Check logins every so often | Output leaks in between. Queries do this only to free places, since each query checks the password itself |
| Hold all output until a replica confirms that no credential has changed | It adds a round trip to every message |
| A new output of the core | The rules, the reference model and the archive would all change for something that no client sees |
| **The replica puts a warning into the output, ahead of an operator's request that may end access** | Chosen. The front end holds that session's output and checks the login again. A warning that comes to nothing loses nothing |

## What went wrong

- **Replays of a fixed size cannot catch a busy feed.** One replay of 2,048 messages at a time is 41,000 a second when a round trip takes 50 ms, and the busiest book makes 65,000. Replays
  now grow to 16,384, and a front end keeps 1.5 to 3 s of each followed feed, where it first kept half a second.
- **A thread that was short of processor time sent heartbeats and little else.** Every connection was visited every 25 ms, so once a cycle took that long, each cycle visited all 3,000,
  and still sent conflated levels to only 32. We saw three cycles in a second, and subscribers 12.7 s behind. Visits are now bounded in each cycle.
- **A replica that had forgotten a message could answer for both.** The old test that a firm gets what any replica still has failed. A refusal is now put to the other replica too.
- A front end at first admitted no login while its replicas were behind. In a rush that kept out everybody who had to move. Only refusals now wait.

## Runs

Unless it says otherwise, a run had 24 processors of a machine with a load average of 50 to 120, of which it got 5 to 10. Each front end then had one thread for feeds. These runs show that the bytes are right. They do not show
how fast the venue is.

| Run | Result |
|---|---|
| The audience of 5,050, at 20,000 requests a second | Passed. Market data's p99 was 55 ms, and the front ends took 0.95 processors |
| `audience.toml`, twice, and once with 300 sessions | **Failed**, for orders too: waits of 17 to 94 s, and subscribers 15 to 121 s behind. Nothing received was wrong |
| `audience.toml` cut to 22 s, on an idle machine with 32 Zen 3 processors, at `b791a41` | Market data's p99 was 102 ms, with no violation of its own, and the front ends took 1.9 processors. It **failed** on 1,305 late outcomes of orders in the warm-up |
| `crash.toml` there, with the core saturated | **Drop copy fell 8 s behind**, and market data 0.7 s. One thread of the load read all the FIX and all the feeds, which we think was the cause. Firms now have threads of their own, and the run has not been repeated |
| `crash.toml` cut to 600 sessions and 105,000 a second, after that change | Passed, but the p99 of market data was 220 ms, of drop copy 807 ms, and of the generator itself 762 ms |

[A workload with faults](../experiments/feed-attacks/audience-faults.toml) pauses, kills and corrupts replicas, and pauses and kills front ends, under that audience at 10,000 requests a second. **It does not pass yet.** Nothing
received was ever wrong, but thousands of subscribers who must move at once were over 2 s behind.

| After | Worst lag |
|---|---|
| The first build | 12.7 s |
| No change but tracing, while the machine was less busy | Passed |
| Bounding the visits in a cycle | 4.8 s, and then 5.3 s |
| Copying 32 books at once instead of 8 | 6.2 s. Tracing showed 49 to 90 cycles a second, and so at most 1,440 accepted sockets. Clients gave up in the kernel's queue and came again |
| Shorter cycles | 3.3 s, after the pause of a front end |

Next, run it on an idle machine. If it fails there too, accept more than 16 sockets between cycles on these ports.
