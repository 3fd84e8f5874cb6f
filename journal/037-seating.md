# 037: The processors are divided among the roles

**Problem.** On the EPYC, peak keeps 25 or 26 of 32 processors busy, and p99 was 50 to 250 ms. Six processors idled while threads queued on the others. Journal 009 had
tried dividing them, on the Xeon, which has more slack, and found too little in it.

**Method.** As there, the setting changed every 6 or 8 s within a run. This time we also noted how far behind the replicas off the order path were at the end of each.
These are the usual seconds of the EPYC's runs; we leave out the two of twelve in which its host withheld over 100 s, where every setting was several times worse.

| Setting | p50, ms | p99, ms | Off the path |
|---|---|---|---|
| None | 9 to 30 | 40 to 150 | Keep up |
| Sequencers and relays have 4 or 5 processors; or 7, with the witnesses | 6 to 13 | 20 to 80 | Not noted |
| Sequencers have 4, each desk and each replica on the path has one, and the other replicas run only when a processor is idle | 3 to 4.5 | 7 to 10 | **Up to a million behind after 8 s** |
| Feeds have one each, and only risk and snapshotters wait for idleness | 4 to 5.5 | 8 to 15 | **Risk 350,000 to 720,000 behind** |
| **Sequencers have 3, each replica on the path has one, the other replicas share 6, and all sockets share 15** | 4.5 to 6.5 | 8 to 26 | Keep up |
| The same, with each desk held to one of the 15 | 5 to 15 | 15 to 200 | Keep up |
| Feeds have one each, risk and snapshotters share 3, and sockets 14 | 5.5 to 8.5 | 15 to 55 | Keep up |

**We nearly took the third.** Its first runs showed only orders' waits and one figure for the feeds' lag over all settings. It is the fastest because a quarter of the feeds' work, and
of the search for accounts to liquidate, is not done.

**Choice.** The bold row, which lowers nobody's priority. A node takes its threads' processors from `-Dmeridian.processors`, so an operator can do the same. The benchmark works out
the division (`Seating`) from 200,000 a second on, if it has the whole machine and there are three quarters of a processor for each thread that shares. Otherwise nothing is confined.
Compilers and collectors never are. Eight load threads did a little better than twelve, and cost half a processor less.

**What it costs.** On the Xeon it is about even. Two short runs each, in turn:

| | p50 | p99 | p99 of the first second at peak |
|---|---|---|---|
| Undivided | 3.2, 3.0 | 9.2, 14 | 136, 136 |
| Divided | 3.3, 3.3 | 7.9, 15 | 21, 23 |

A part that is too small cannot borrow from another. Feeds share theirs with whoever is rebuilding, so their lag is less steady; we saw a p99 of 27 and 79 ms in one spell of 8 s.

**Also tried:** looking at busy sockets every 450 µs instead of 200, with longer naps and fewer batches. It saved a processor on the EPYC, and p99 was 8 to 14 ms against 11 to 19. We left it,
since every venue with slack would pay some 0.3 ms (reasoned).
