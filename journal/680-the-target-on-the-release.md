# 680: The target on release 0.4.0

## The questions, each written before its runs

1. [Journal 580](580-the-target-again.md) left the target failing on late feeds and on orders refused long after the cut. With a faster deciding thread and clients that pass over a lost zone, what is left? 120,000 sessions at 600,000 a second do not fit on one machine.
   The machines differ in speed, so each is probed first, and the slowest get the roles that nobody waits for.
2. On the release's code, does the target keep its promises, now that a front end copies a deep book in one answer? Three runs, and one with TLS, which no run on separate machines has had. And where does the ramp saturate?

## 1. With the prefetch instruction

90 Zen 5 machines with 330 processors ran 75b0a40a, for 36 processor-hours. That commit still had [the prefetch instruction](631-the-prefetch-instruction.md), which gains 7% on such processors. There were six front ends for feeds, where there had been three.

The fall shed nothing, at a p50 of 24 ms and a p99 of 67, and nobody was 2 s behind. The cut cost 1.6 s and 724 orders, 55 of them later than the mark allows.
The wait of 0.9 s in every second of the cut was gone ([620](620-dialling-a-lost-zone.md)). **The run failed** on ten findings, all of market data that was up to 3.1 s behind just after the cut. [654](654-levels-in-one-answer.md) was meant to mend that.

## 2. On the release's code

91 other machines with 338 processors ran 6567adbf. [performance.md](1423-earlier-figures.md#the-target) has the three runs of the target and the ramp. **All four failed,** with no wrong answer.

We made the cut by hand, and came too late for it in the first and third runs. They show only the fall, and then 25 s at 600,000 a second with nothing shed and a p99 of 38 and 41 ms.
The machines cost 158 processor-hours, about two fifths of them while they stood idle, so we gave them back without the run with TLS.

| Run | What gave way | How we knew |
|---|---|---|
| 1 | Admission waited for one risk replica, whose host withheld three processors | The rate fell to 505,000 for the two seconds in which that replica was about a second behind. The other two had no backlog |
| 2 | Three of the six front ends for feeds | Their hosts withheld 2.5 to 3.1 processors each during the fall. After the cut, front ends also sent subscribers away because their replicas were slow or silent |
| 3 | Probably two witnesses at once | Both were over 0.1 s behind in the fall's first seconds, and one stayed behind for 14 s. We did not find why the feeds were late |

So 654 is not shown to help. The hosts differ from those of the first question, and so nothing here says whether the worse results come from them, from 654 or from losing the instruction.

## What to try next

- With three risk replicas, admission could go by the second fastest. That would probably have saved the first run's orders.
- Two of the three publishers served nearly everybody, and their threads for market data were 75 to 82% busy. Front ends could spread over all three.
- Run on machines whose processors are not shared. No run here had a deciding thread with a third to spare.
