# 651: Why the feeds fell behind, and a risk replica that returns

## The problem

In the target on separate machines, drop copy was 8.0 s behind and market data 3.3 s. [580](580-the-target-again.md) put that down to the publishers' deciding threads, which were 93 to 99% busy where two witnesses' were 78%.
We went through that run's samples, which have each node's status, threads and traffic for every second. No new run was made.

## It was one front end's host

The two publishers that served were at most 0.6 and 0.75 s behind. The third was 2.0 s behind, and the front ends left it two seconds into the fall.

The four clearing firms were on two front ends. These are MB a second to one firm on each, and the processors that each front end's host withheld.

| Second of the run | 21 | 24 | 28 | 33 | 35 | 38 | 43 | 47 |
|---|---|---|---|---|---|---|---|---|
| A firm on feeds-2 | 53 | 31 | 91 | 22 | 15 | 73 | 124 | 41 |
| Withheld from feeds-2 | 0.9 | 3.1 | 1.4 | 3.0 | 3.0 | 2.0 | 0.3 | 1.2 |
| A firm on feeds-3 | 67 | 75 | 64 | 56 | 67 | 45 | 41 | 41 |
| Withheld from feeds-3 | 0.1 | 0.2 | 0.2 | 0.1 | 0.1 | 0.0 | 0.1 | 0.1 |

The samples do not say which firm used which front end. We matched them by their traffic: two firms' rates rose and fell with what feeds-2 sent.
Those two fell behind whenever its host withheld three processors, were furthest behind at 38 s, and then caught up at two to three times the rate of the stream.
The third front end had sent its subscribers away while the books were being filled, so two did the work of three. We did not find out why its output had a gap then.

## A publisher's deciding thread does what a witness's does

It runs the same code on the same records, and output is handed on by another thread. Its only further work is looks at books, which are paced to a twentieth of its time. They took 1% in an older profile of a witness that also published.

| Busy, in the fall of | Witnesses | Publishers |
|---|---|---|
| `target` | 77, 79 and 98% | 93, 95 and 99% |

The publisher at 99% was the one that served nobody, and a witness was as busy. Over the whole of `twice-the-peak` on the same machines, the busiest witness took 74% and the busiest publisher 69%.
So the machines differ by as much as the roles seemed to. The serving publishers also kept 3.3 to 3.5 of their four processors busy, which probably slows a thread that shares its core. We changed nothing.

## A risk replica that returns

The same run failed with `RISK_BEHIND` for a replica that had been cut off from outside for 25 s, and was catching up. The guarantees set no time for that, and after a fault of its own the harness excuses a replica until it has caught up.
For a fault from outside it excused only the time that was declared.

Both now end when the replica is first seen ready, with all that existed when the fault was undone. One that never gets there is not excused, and one that stops gaining fails as `NOT_RECOVERED`.
**This is looser than before, and was changed after a run had failed by it.** Catching up may now take any time, so the benchmark prints how long it took. In that run it would have been about 22 s, at 0.7 million records a second more than were arriving.
