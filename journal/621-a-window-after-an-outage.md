# 621: A desk's window after an outage

[524](524-fix-orders-on-a-quiet-machine.md) suspected that a window stays wide after an outage, and [542](542-a-silence-widens-the-window.md) had raised one simulated wait from 924 to 1,596 ms. `AfterAnOutageTest` shows both, in simulated time.

## The window that stayed wide

| Cause | Window, where 1,074 is usual | What we did |
|---|---|---|
| A backlog that is answered at once shows that the venue is fast | 2,035, and 1,091 after 8 s | Nothing, since that is a true measurement |
| What a silence added was taken back only by later round trips, and an idle desk has none | 6,064, until the next request had been answered | It now ends as soon as nothing is in flight |

## The longer wait

A silence of up to 1,250 ms kept the window wide, so a whole second of everybody's requests went into one queue, where those who keep no window delay those who do.
The simulated sequence takes one desk's queue after another's, so the last desk also took itself for cut off, and sent its clients away.

| A silence counts for nothing after, ms | 1,250 | 800 | **700** | 600 | 520 |
|---|---|---|---|---|---|
| That wait, ms | 1,596 | 1,535 | 990 | 1,002 | 923 |

We chose 700 ms, from which a desk no longer takes a stall for an election in other matters either. Shorter limits would give up the gain for long elections. We feared that outages of about a second would pay for it, and they gained:

| Outage, ms | At half of capacity: longest wait in ms, and orders refused or shed | Before | At nine tenths | Before |
|---|---|---|---|---|
| 600 | 792, 0 | 792, 0 | 940, 4,369 | 940, 3,878 |
| 800 | 1,023, 0 | 1,053, 0 | 1,199, 8,248 | 1,255, 8,558 |
| 1,000 | 1,223, 0 | 1,315, 190 | 1,399, 9,053 | 1,534, 11,548 |
| 1,200 | 1,423, 1,048 | 1,578, 1,940 | 1,599, 15,411 | 1,778, 18,256 |

## Whose silence counts

The tables above measured the 700 ms from a desk's own last answer, and that was wrong. After an election of 600 ms at four fifths of capacity, `BoundedWaitTest` had 5,241 orders refused instead of none: a desk's answers can wait behind the backlogs of other desks.
The 700 ms now count from when the sequence last advanced, and a desk's own silence may last 1,250 ms, as before. Both tests pass unchanged. The tables were not made again.
