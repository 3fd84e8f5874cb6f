# 161: Credits, turns and shedding

**Problem.** Under overload the first design stopped reading busy sessions, and its gateways watched each other to keep together. Requests aged unseen in sockets, and 12 s of `flood.toml` became waits of 15 s,
with 3.4 million late outcomes ([152](152-the-first-design-on-the-new-workloads.md)). A loss of quorum left a backlog that took longer than 2 s to apply.

**Method.** `flood.toml`, mostly with its calm phases cut short, on 32 processors of an AMD EPYC (Zen 3) that also make the load. There is one run of each option, and the host withheld 8 to 80 s, so only large differences count.
`OverloadTest` and `SlowVenueTest` ran beside it, on a venue that carries 10,000 requests a second.

| Option, each added to the last | Answered a second, of 600,000 | Worst wait, s | Late outcomes |
|---|---|---|---|
| One kind of credit, of which a late request takes a quarter. Late requests go in the sessions' turns, up to 1,024 at a time | 467,000 | 12.3 | 1,814,449 |
| A session that a turn leaves with late requests gets another soon | 493,000 | 8.6 | 2,233,419 |
| Instead, credits of their own for late requests and quiet sessions, in equal turns | 513,000 | 10.5 | 1,311,568 |
| Late requests go oldest first | 483,000 | 10.7 | 2,160,915 |
| A session's limit of 4,096 in flight does not hold back its late requests. Every desk's credits shrink with a long round trip. The target allows for one of the desk's own cycles, not two | 581,000 | 3.3 | 261,905 |
| At least 1,024 urgent credits (with a faster core, and the whole workload) | 583,000 | 2.5 | 13,637 |
| **The first order is shed after half a second, unless the venue has just stalled** (two runs) | 588,000; 587,000 | 2.1; 1.8 | 2; 0 |

**What was wrong.** Three guesses in a row blamed the order of turns, and each helped in the small tests and not on the machine. Reading the front ends' gauges during a flood showed the cause. A saturated desk takes a tenth of a second
or more for one cycle, so a round trip was half a second. The busiest session sends 15,000 requests a second, and its own limit of 4,096 in flight held it to a fraction of that, whatever the turns did.
A second fault hid behind it: a desk that did not reach its limit never lowered it, and so kept the common queue long for those that did.

**A short limit once shedding has begun.** With one limit of a second, a turn sheds only what is older than that, so with very many sessions the rounds grow until enough is. In a shortened `crash.toml` p99 was 5.8 s and 1.7 million outcomes
were late. With 100 ms from the first shed order on, it was 2.1 s and 72,000, for the same 3.4 million shed. That run also had fewer desks and other compiler options.

**Credits follow the round trip.** A fixed number would be seconds of queue in a slow venue. A fixed target of 40 ms failed the test of a venue whose idle round trip is 200 ms: it shed for ever, with capacity to spare.
So the target is 40 ms on top of the shortest round trip.

**Also tried,** in the small tests only. Letting late requests overdraw the credits starved the quiet, who waited 11 s. Shedding sooner when the round trip is long shed orders after a failover of 600 ms. The 300 ms after which a desk
looks for a better replica is between two tests: at 500 the clients of two slow replicas waited 2.6 s, and at 250 a login got its `try_again` later than a test allows. There is little slack in it.

**Result.** `outage.toml` has its backlog answered 1.55 s after the quorum's return, both times. `flood.toml` is **at the edge** on this machine: its longest waits come in the first second, while the backlog from before the first shed order is worked off.
The run with no late outcome failed too, with one `REQUEST_ALTERED`: "the sequence has deadline 0". No order is sequenced without a deadline, but a `Shed` is. The checker told the two apart by a digest of 27 bits alone, and 2.2 million
shed orders make a collision likely in one run of sixty. It now looks at the deadline as well. That very order and its `Shed` do have the same digest, and are now a test.

[184](184-shedding-without-folds.md) says why there are no folds.
