# 290: One rule of admission

**Problem.** Admission had three controllers, five queues and eight classes ([161](161-credits-turns-and-shedding.md)). It kept the 2 s by shedding early, and a shed order costs a record, a response and two packets.
So an overloaded venue spent itself on rejections, and shed closes like any other order.

**Method.** `TwiceCapacityTest` offers twice the capacity for 30 s in simulated time, to real desks, gateway roles and cores, from sessions that keep their windows. It is deterministic, so each figure is one run. "Closes" are those of 3,000 that reached a book;
the old desks were sent all of them, although the old library would have refused some.

| The limit, and sessions | Executed, old | New | Closes, old | New | Longest wait, old | New |
|---|---|---|---|---|---|---|
| The core, where a rejection costs a fifth of an order; 60 | 75% | 99% | 2,139 | 3,000 | 0.61 s | 0.77 s |
| The same; 1,500 | 75% | 99% | 2,032 | 3,000 | 0.62 s | 1.00 s |
| The sequencers; 600 | 18% | 99% | 923 | 3,000 | 1.01 s | 0.96 s |
| The front ends' links; 60 | 9.6 a ms | 21.3 a ms | 1,804 | 3,000 | 2.29 s, and 146 moves | 0.76 s |
| The same; 1,500 | 9.5 a ms | 21.4 a ms | 1,399 | 3,000 | 1.33 s | 1.00 s |

**On real processes,** `flood.toml` offers 600,000 a second to 32 processors that also make the load. The commits 61c3dfb7 and e582612d ran in turns, so [291](291-storms-of-connections.md) is in these figures too.

| | Executed a second in the flood | Rejected as `Overloaded` | Late outcomes | Longest wait, s | The host withheld, s |
|---|---|---|---|---|---|
| Old | 306,000; 342,000; 366,000 | 1.1 to 1.4 million | 22; 3; 0 | 2.70; 2.16; 1.78 | 188; 93; 16 |
| New | 428,000; 353,000; 412,000 | 42,000 to 90,000 | 0; 5; 0 | 1.97; 2.79; 1.53 | 54; 95; 15 |

So one new run of three failed, and we did not find which requests were late. The limit there is the processors that sockets take, and the cores were 55 to 60% busy over the whole run. Orders are therefore still shed while the core has time to spare.

**The arithmetic that decided it.** If a rejection costs a fifth of an order, shedding the excess of twice the capacity leaves 75% for execution, and at an eighth it leaves 86%. No scheduler can reach 90% that way. The excess has to stay at the client, where it costs nothing.
So the desk now says `overloaded` first, and sheds only what has waited a second all the same. That order of things is the whole gain in the first two columns. The price is in the last two: busy sessions wait longer when the core is the limit.

**A short burst costs a client that keeps its window some orders.** After 3 s at twice capacity and a second of rest, a crowd with windows had 60,550 orders accepted, and one without about 64,000, which is 5% more where the test allowed 2%.
The second crowd leaves a longer backlog, which is executed in the rest. `windowsCostTheVenueNoOrders` now compares them at the end of the overload, and so claims less than it did.

**What was tried for the turns,** each against the 90 older tests of overload, whose clients often keep no window.

| Option | What it failed |
|---|---|
| Equal turns, with overdue sessions moved to a line by age | Quiet sessions fell into that line, behind the floods: 5.0 s at three times capacity |
| The shortest backlog first | It is unfair among equals. Of 15 like sessions, about five had everything executed and the others nothing. A steady market maker was among the losers |
| Fair queuing, with no weights | Not run by itself. Without weights, each earlier option shed 1,900 or more of the market maker's 12,000 orders |
| **Fair queuing, weighted by what each session sent in calm, and charged for turns by age too** | Kept |
| A fixed three quarters, or half, of the window for the overdue | The market maker again. So they have a quarter until 800 ms |
| Sessions beyond their window kept in the line by age, as if 1.1 s old | The quiet waited 7.6 s |
| One deadline of a second for everybody | Ages hover at the deadline, the mix flips between all shed and none, and the round trip swings from 90 to 330 ms. Floods that cheap rejections could have cleared waited 6 s |
| That deadline spread over 250 ms, as random early detection would | No better |
| **Half a second for a session that ignores the warning** | Kept. So there are two deadlines, where we wanted one |
| An older desk multiplies its whole window | After a power cut the common queue was 1.5 s. Only the queue's part now grows |

**Wrong guesses.** That the idle round trip could follow the measured one quickly while a desk is not full. Such desks took the others' queue for distance and never yielded, and a flood at one desk waited 6.5 s.
And that counting a close which reduces nothing as waste needed a change of rules. The core already says `WouldNotReduce`, and desks already count waste from outcomes.

**Risk** is a stage of the same window. Replicas only pass on the newest record that a risk replica has applied, and a desk counts what lies beyond that as in flight. Trading no longer stops for 800 ms in each second.

**Thin margins.** `BoundedWaitTest.atTwiceCapacityWithBusyDesks`, for clients with no window and desks with cycles of 150 ms, failed at several nearby settings of the haste. Such clients are outside the promise.
The constants were chosen against these tests, so only the runs on real processes are independent of them.
