# 785: A window that follows the debt

**Problem.** A client's window in an overload was always 275 ms, so what it admitted grew with the flood. A desk also took half a second to notice that the venue had become slower. See [P22](bugs/P22-late-at-the-start-of-a-flood.md).

**Method.** [experiments/swamped](../experiments/swamped/run.sh) runs real desks, cores and client libraries in simulated time, with 1,500 sessions. Each figure is one deterministic run.
In the cold scene, twice the warm capacity meets a venue that has a quarter of it for 5 s. In the other, eight times its capacity meets a warm venue.

**Options.** [775](775-what-the-venue-owes.md) proposed credit, as a count for each session. We did not build that. A desk already tells only the sessions that wait, so a shorter time reaches the same sessions, and needs only a number in the present notice.
Each cell has the worst wait in ms, and the thousands of orders that were accepted. Each row adds to the one above, unless it says otherwise.

| Design | Cold | Eight times |
|---|---|---|
| As it was | 4,612; 62 | 2,688; 35 |
| The window shrinks from 275 to 25 ms as the debt grows from 600 ms to a second | 2,170; 68 | 1,644; 48 |
| Tried and dropped: requests of a second get every turn | 2,066; 68 | 1,512; 49 |
| Sessions that send more than usual are told before they have waited 100 ms | 1,797; 69 | 1,632; 51 |
| Instead of the slope, a step at a second | 2,170; 69 | 1,661; 49 |
| Instead, a step at 800 ms | 1,828; 70 | 1,394; 55 |
| **The same, with the debt judged only by what has just been answered** | 1,718; 70 | 1,385; 54 |

The last row matters for another reason. An idle desk assumes 10,000 requests a second, so by that figure an ordinary burst would have counted as a second's debt.

**What it costs.** These are refused orders.

| Scene | Before | After |
|---|---|---|
| An election of 600 or 800 ms, or a frozen front end, at 70% of capacity | 0 | 0 |
| An election of 1.2 s at 70% | 12,901 | 12,901 |
| A quarter of the speed for 500 ms at 70% | 1,672 | 1,672 |
| Three times capacity for 200 ms, or ten times for 60 ms, on an idle venue | 0 | 0 |
| Ten times capacity for 100 ms | 599 | 800 |

The third row was 3,940 until a flood also had to be a quarter more than came in the calm.

**Wrong guess.** At first a sample without answers ended the flood. The windows then grew back too soon, probably because a desk's answers come in clumps, and waits reached 2.4 s. Such a sample now goes on until an answer comes.

## Clients that keep no window

No window reaches these ([O7](bugs/O7-waits-had-no-bound.md), [X38](bugs/X38-the-backlog-after-an-outage-is-late.md)). One record could reject a run of a session's expired or shed orders, and the cancels of those.
We modelled that in the stepped sequence (`folds.patch`), where an ID within a run costs a part of a record. These are the worst waits in ms, from the end of any outage.

| An ID costs | 25 s down, at 15% of capacity | 120 s down, at 15% | 4 s down, at 90% | No outage, at 150% |
|---|---|---|---|---|
| A record, as today | 4,314 | Over 10,000 | Over 10,000 | 6,889 |
| A half | 2,259 | Over 10,000 | 5,880 | 982 |
| An eighth | 868 | 3,585 | 2,469 | 931 |
| Nothing | 484 | 1,359 | 1,610 | 935 |

So where records are the limit, folds would mend a lasting overload. They bound the wait after an outage only if an ID is free, and it is not: each is still read, and gets a response of its own.
[184](184-shedding-without-folds.md) reckons their gain on real processes at 6% at most. They would also change numbering, the core and every checker, so they are not built.
A profile of a real venue that works off such a backlog would show whether that reckoning holds there. We have not made one.
