# 341: What a desk can save

**Problem.** Desks were the venue's largest cost, at 24.8 µs a request against 12.7 for a bare echo ([292](292-what-is-left-in-a-desk.md)).

**The floor.** In a profile of `crash.toml` at 300,000 a second, 57% of a desk's time was in `send`, 7% in `recv` and 4% in `epoll_wait`. There is already one read for a request and one write for all its responses.
But a fill also goes to its maker, so there are about one and a half writes a request, and a session that speaks five times a second has nothing else to put in them. That is about 16 µs of the kernel's, which no change here touches.
Traffic from market makers is different: its cost is the number of looks at the same hundred sockets.

## A nap that follows the traffic

Every thread with over 1,000 sockets changed its pace together every half second, within one run at 300,000 a second, of which 100 makers sent nine tenths ([experiments/desk-pace](../experiments/desk-pace)).
Other work shared the 32 processors. Each figure is from about 13 slices.

| Between looks | Desks, µs a request | The load |
|---|---|---|
| Blocked on the sockets, as these desks were | 12.9 | 9.2 |
| 0.32 ms | 13.05 | 9.9 |
| 1 ms | 10.4 | 9.1 |
| 2 ms | 9.3 | 8.9 |

So a short nap gains nothing, and a long one 28%, for about its own length on each order. It would cost quiet sessions the same and gather nothing. A thread therefore naps for 2 ms times the share of its reads
that are of a socket which it read in the last 4 ms, and only once it is 15% busy. A thread that is half busy keeps the nap of 0.3 ms from [009](009-the-tail-at-peak.md).

**Wrong guesses.** The first rule napped for a millisecond times the busy share, from 30% on. These desks were 24% busy, so it never napped, and would have napped too briefly.
On eight processors that were saturated by other work, no pace made a difference of over 11%, since waiting for a processor gathers messages just as well.

## Fewer desks

With three front ends on 32 processors at the same load, two desks each took 3.5 processors and four took 4.8, in one run each, and p99 was no worse. Front ends that share a machine now run at most two.

## Writes in turns

A trace of a desk that was short of processor time showed cycles of 100 ms, each of which brought at most about 3,000 outcomes. That is the 512 kB which a poll takes from one link, so a round trip took four cycles and the window
stayed full. Writes now stop after a millisecond, or after as long as the other work took. A connection that waits gathers more. We have no clean figure for this change by itself: the one run that followed was starved by other work.

## Not done

| Option | Why not |
|---|---|
| io_uring | The bare echo gained 5% at one rate and lost 13% at another |
| Visiting quiet sessions less often | Visits take 0.125 µs each, which is 0.15 processors at 60,000 sessions |
| Keeping clients from acknowledging at once, which is a tenth of a desk's time on loopback | Reasoned: the acknowledgement would go 40 ms later from a timer, for four sessions in five |
| Huge pages for a desk's objects | ZGC needs the host to allow them for shared memory, which is not the default |
