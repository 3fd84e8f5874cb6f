# 1261: A window from measured queues

## The problem

A desk took every round trip for a queue, and four estimators corrected that guess: `Silence` for elections, `Latency` for slow fsyncs, `LinkLength` for long links and `Pace` for a venue that slows down. `RiskPace` made the venue wait for the slower risk replica.
The plan was that the leader, the replicas and the link each say how long their oldest work has waited.

## Only a replica can say

A replica knows when a record reached it, so it knows its queue (`Arrivals`). A leader knows only how long a commit took. That is 300 ms both for a slow fsync, where a smaller window starves the venue, and for a narrow link to its followers, where a larger one only lengthens the queue.
The same holds for the desk's link, and for the way through the relays. We reasoned through these options, and built only the last.

| Option | Why not |
|---|---|
| Count a commit's whole time as a queue | Slow fsyncs starve the venue, as before [342](342-latency-is-no-queue.md). The stepped tests would not show it, since they model a slow fsync at the replicas |
| Count only the queues that somebody reports | A full link that nobody reports passes for distance, and gathers half a second of queue |
| The leader empties its pipeline and times one tick | It stalls consensus just when that is slow, and still misses the relays |
| All desks stop together, and time an empty venue | That idles a venue whose trips are long because its processors are full |
| **A full disk or link delivers without a break** | Chosen. A way that gets longer shows as a break in the output, as long as the difference |

## The rule

The window is what the venue answers in the *distance* and 100 ms. The distance grows to twice the longest break in a trip, and is never more than the trip less the replicas' queue. That one measure replaces the first three estimators, and the pace of the present trip replaces the fourth.
A replica of 0.5.0 reports no queue, so during a roll a pause can leave a longer queue behind until the overload ends.

**It is not free of guesses.** The rate is still an average over 200 ms. A way that gets longer with no break is followed at 20 ms a second. If a disk or a link is the limit, a break leaves a queue of up to twice its length, and at most 500 ms, until the overload ends.

## In simulated time

Each figure is one deterministic run, and is the worst wait in ms. The constants were chosen against these tests.

| Scene | Before | After |
|---|---|---|
| One and a half times capacity | 923 | 795 |
| Twice capacity | 1,027 | 925 |
| Twice capacity, for the quiet sessions | 580 | 444 |
| Twice capacity begins with an election of 400 ms | 1,329 | 1,089 |
| An election at desks that are short of processor time | 1,801 | 1,586 |
| A zone is lost at twice capacity | 1,714 | 1,558 |
| The same with an election of 900 ms | 2,199 | 1,987 |
| In an overload, every trip gets 450 ms longer | 2,290 | 1,314 |
| The same with 300 ms | 1,410 | 996 |

In the second and third second of the last two scenes, the venue executed 69% of its capacity against 32% before, and 89% against 81%.

| Change | Its gain by itself |
|---|---|
| Overdue requests get three quarters of the window from 600 ms, not 800 | The long election: 2,072 to 1,932. At 500 ms a market maker loses orders |
| A login on its way takes the room of eight requests | A lost zone: 1,738 to 1,678 |
| The early replay of a move is asked of both replicas, and a link is slow only beyond the distance | A lost zone with slow links: 2,002 to 1,848. Only the replica that had checked the password would answer, and the other was often asked first |
| Shares are not learnt while the replicas have a queue | The quiet at twice capacity: 579 to 444. The first 250 ms of a flood had counted as what its sessions usually send |
| A short window is renewed with an outcome, and not in a packet of its own | Not measured alone |

## What failed

- **One rate, averaged over time and not over trips.** Desks' answers come in clumps, so after an election at 80% a desk measured a third of its share, and 7,370 orders were refused.
- **The pace of a trip, without asking whether there is a flood.** The same scene refused 7,183.
- **Filling the distance at the rate that an idle desk assumes.** A distance of 210 ms then let a queue of 250 ms form.
- **Taking a trip for its last request's time.** A full window sends in bursts, so trips are shorter than that. The distance fell below the link's length, and desks sent their clients away for a slow link.
- **Letting the replicas' word lower the distance for good.** One stale report took 100 ms off it, no break came to put that back, and the venue stayed half idle.
- **Shortening clients' windows at 500 or 550 ms of debt.** The long election took 1,750 ms, but `windowsCostTheVenueNoOrders` failed.

## A starved venue

A run of the outsider on full processors had waits of 14 s. Its cold cores applied about 1,000 records a second, while each of twelve idle desks assumed 10,000, and would not learn better before its trip had ended. Their smallest windows alone were 4.6 s of queue.
A desk now believes the pace of the present trip at once if the replicas report a jam, and may then go below its smallest window. At three times such a venue's capacity, the worst wait fell from 3,113 ms to 1,570 (`StarvedVenueTest`). It was not run again on real processes.

Believing every queue of over 300 ms refused 6,255 orders after an election at 80%. So a recent pause excuses as much queue, and the pace must be under a quarter of the desk's figure.

## At full load

These are runs of [the fall](1260-where-late-requests-wait.md#method), in turns. The draft shortened clients' windows from 600 ms of debt on, where the old and the final rule wait for 800.

| Rule | Withheld, s | Executed a second | p99, ms | Worst wait, ms | Late |
|---|---|---|---|---|---|
| Old | 118, 6, 1 | 219,000, 257,000, 275,000 | 1,442, 1,270, 963 | 2,687, 2,572, 1,557 | 12 or more, 20, 0 |
| Draft | 7, 4, 1 | 255,000, 246,000, 261,000 | 1,294, 1,106, 1,020 | 3,080, 1,958, 1,868 | 156, 0, 0 |

That is no gain, and perhaps a loss of 4%, which is why the threshold went back. **The final rule has not been run at full load.**

## Risk

Only the fastest risk replica counts now. One at a quarter of the speed, or at 85%, costs no order and no wait. In exchange nothing bounds the slower one's lag. In one of the draft's runs it was 1.3 s behind after 14 s, and still losing ground.
The benchmark fails a run in which any risk replica is 2 s behind, and we left that check as it is.
