# 1850: Where a lost zone's sessions wait

## The problem

In two runs of `target.toml` on separate machines, the cut of a zone made 5,058 and 31,281 outcomes late, and market data was 2.9 and 2.5 s behind. All were of clients that had to move.
We set each marked order's times against the cut, and read the desks' and the replicas' samples beside them. Times below are from the cut.

## The first run: logins waited for books

Moved orders reached a desk in three bands, the last at 2.3 to 2.8 s. At 1.8 s each of the two desks that we read had 1,100 to 1,200 more connections than sessions, which is its limit of 1,024 checks of passwords.
A check is a look at the core, and roles took turns look by look. The moving subscribers needed [some 320 copies of books](654-levels-in-one-answer.md), so each login waited for one of those. We inferred this from the code and the costs below, and had no marks on looks.

| Change | Before | After | Method |
|---|---|---|---|
| Roles share the time for looks, and not the turns | 3,438 ms | Under 300 | 12,000 logins beside 600 readings of a millisecond, in `LookBudgetTest` |
| Levels are read from their pages, and not from each one's first order | 368 to 437 ns a level | 83 to 102 | [A tape of the target](../experiments/level-cost), side by side on a shared Zen 5 machine, with the same answers |
| No object is made for a level | 83 to 102 | 67 to 76 | The same tape, one run |
| Each page is checked once | 67 to 76 | 35 to 44 | The same |

A level is still charged as 20 ns. Charging more would only make the subscribers wait, and the budget for looks bounds the core's loss.
The second run had the first two rows. Moved orders then reached the desks in one band, from 1.0 to 2.3 s.

## The second run: the desks lengthened the queue

One of the two witnesses that were left was slow, and 400 ms behind at the cut. The venue then executed under a third of what was offered, so this was beyond the promise of twice its capacity. It still showed three faults.

1. **An election passed for a long way.** At 0.4 s the desks let in 82,000 requests at once, and the replicas' queue was still 440 ms at 1.4 s. A login, its replay and its orders each waited in that.
   A desk was meant to leave an election out of its distance, but it misses a silent leader only after a second. The stepped venue's desks missed theirs at once, so no test showed it. A desk now goes by the leader's term.
2. **Resent orders passed for new.** Many makers' orders were admitted exactly 800 ms after they had been read. A desk reckons their age only for 500 ms after the login, and their replays had presumably taken longer. That time now runs from the end of the replay.
3. **A replay began with 1,024 responses, and doubled.** A session that logs in now gets up to 8,192 in one.

These are the worst waits in ms, in [simulated time](../experiments/swamped). A third of the front ends freeze at one and a half times capacity, and an election takes 400 ms.

| Scene | Before | After | By change |
|---|---|---|---|
| `zone-core-silent` | 1,480 | 1,445 | 1 |
| `zone-core-silent-half`, where the capacity then halves | 1,964 | 1,672 | 1 |
| `zone-core-replays`, where no replay comes for 1.5 s | 2,682 | 2,398 | 2 |
| `zone-silent`, at twice capacity with an election of 900 ms | 2,128 | 2,004 | 1 |

These runs also had the first option of the next table. The last row is [X37](bugs/X37-a-lost-zone-in-an-overload.md), which therefore begins a little sooner than the other scenes had shown.

## Not kept

| Option | Why not |
|---|---|
| A break for which the replicas report a queue is no distance either | It took a spare witness's catching up from 2,004 ms to 1,584, without an election. But `DistanceTest` then found the venue idle for too long after its way had got longer. In that test, records that have reached a replica wait too, which a real long way would not cause |
| Orders that have expired pass the window | Those whose age was known had waited under 100 ms |
| A resent order is shed once it is a second old | Only its deadline tells its age, so a new order with a short deadline would be shed without having waited |

## Wrong guesses

- That the front ends for feeds had sent their subscribers away. "The replica is silent" is the client library's reason, and those 1,671 were the lost zone's own.
- That the wait for the slowest witness wastes time. That witness had a backlog for 86 to 96% of the first run's fall, and the next slowest took only a tenth less for a record.

The pauses of 50 to 130 ms in the front ends for feeds were all spent in reaching a safepoint. We guess that one thread was copying a growing run of messages into fresh memory, and did not follow it up.
