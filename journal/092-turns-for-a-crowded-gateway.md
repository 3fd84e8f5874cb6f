# 092: A crowded gateway reads its sessions in turns

**Problem.** Three fault tests had failed (091, [382](382-faults-of-the-first-design.md)): the backlog of an outage, quiet sessions under overload, and
one slow gateway. The last two now have stepped tests in `OverloadTest`, which failed first.

| Cause | How we knew | Now |
|---|---|---|
| Shares were equal, and at three times capacity an equal share is less than even a quiet session sends | Reasoned; then 6.5 s in the stepped test | The quietest go first (`Line`) |
| The pool was a count. At 10,000 outcomes a second, three pools are 2.5 s of queue | The same test | It is 0.4 s of recent outcomes (`Pool`) |
| A gateway that lagged by 600 ms was not far behind, which took 700, but its pool then carried half its traffic | 3.5 s after 7 s in a stepped test. That this is what happened in 091 is inferred | The pool grows with its lag. It sheds clients after a second of slow round trips with sessions held |
| A backlog came in two or three requests at a time, each with its own system calls | By reading | A turn is 64 or more |
| Gateways that were slower to work off an outage shed their clients | 14,074 moves in one run | No shedding for 5 s after an outage |
| A restarted leader replays its log before it serves, and then handed over at once for the complaints made meanwhile | The logs of three power losses | Its half second to settle starts when it can serve. It has no test. In the one run since there was no handover, but the venue still stalled for 0.9 s |

**What failed**, in order. Figures with a wait only are the stepped test's worst for a quiet session.

| Option | Result |
|---|---|
| Shrink the pool whenever the round trip is long, and shed sooner | On separate machines, 146,402 late outcomes against 59,459 before. Lagging gateways starved their own clients and then shed them |
| Halve the pool once a round trip | 6.7 s. The queue is seconds long before the first sample is back |
| Delay a session by how many turns it has used up | 6.1 s. Above an equal share, the quiet use theirs up too. Only earlier traffic tells them apart |
| Take the larger of the last two periods as the rate | 2.3 s. Outcomes come in bursts |
| Count every turn as fully used | A gateway starved of processor time had 1,109 sessions held and 129 requests in flight. Turns are now overbooked by as much as they go unused |

**Not fixed: the backlog of an outage.** Our guess was that windows and system calls made it slow. But every replica must apply
every request, and the slowest gateways' replicas did 450,000 to 900,000 a second, falling up to 650,000 records behind. An outage
of 6 s at peak leaves 1.8 million, which no order of service gets through in 2 s. Reasoned, not built: one record for a run of expired
orders would spare at most 60% of them, and needs new rules. Making prompt gateways wait for the slowest would turn late
acceptances into rejections, and make more cancels late.

**Limits.** Quiet is relative: a market maker within its rate limit waits behind smaller sessions, for as long as they fill the venue.
Only the sessions of one desk are compared. After an outage the busiest finish last.
