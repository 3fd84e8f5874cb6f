# 039: The sequencers and the sockets both wanted one more processor

**Problem.** With the processors divided (037), the sequencers' and relays' eleven threads ran for 2.5 processors of their three, and waited for one for longer than that.
The leader makes an entry whenever its disk is free, and each costs about 1 ms of processor in all, so they fill whatever they are given.

**Method.** As in 037, the setting changed every 3 to 6 s within a run. Figures are of usual seconds, in ms. The EPYC had eighteen runs in three sittings; we leave out
the three in which its host withheld over 30 s, where every setting was several times worse. The Xeon's own speed drifted by more than most of these differences.

| Sockets, other replicas, sequencing | On the Xeon: p50, p99 | On the EPYC: p50, p99 | |
|---|---|---|---|
| 15, 6, 3, as it was | 2.7 to 3.7, 4 to 9 | 4 to 8, 10 to 45 | |
| 14, 6, 4 | **2.3 to 2.9, 4 to 7** | 4 to 12, **11 to 100** | |
| 14, 5, 5 | 2.2 to 2.8, 4 to 7 | Not tried | |
| 14, 3 for feeds and 3 for the rest, 4 | 2.6 to 3.2, 5 to 7 | 4 to 28, 13 to 270 | |
| 15, 5, 4, and snapshotters only in the order path's idle time | 2.5 to 3.0, 5 to 7 | 3.5 to 6, 7 to 25 | **Snapshotters up to 1.6 million behind** |
| 15, 6, 3, and the sequencers may use other seats too | 2.9 to 3.6, 5 to 9 | Not tried | |

So the two machines wanted opposite things. Eighteen socket threads take 9.3 processors on the Xeon and 12.3 on the EPYC, and there the fourteenth or fifteenth decides p99.
That left making the sequencers cheaper, and finding a sixteenth for the sockets.

| Added in turn | On the Xeon: mean p50 | On the EPYC: usual p50, p99 | |
|---|---|---|---|
| Nothing | 3.05 | 6.0, 28 | |
| **At least 700 µs between entries** | 2.87 | 5.7, 24 | 1,000 µs gave 3.0 on the Xeon |
| Desks send, and busy sockets are looked at, every 400 µs instead of 200 | 2.9, for the sending alone | 5.6, 19 | |
| 16, 5, 3 | Not tried | 4.8, 12 | The other replicas need 4.9 of their 5 |

The last sitting had that interval and a pace of **300 µs** throughout:

| On the EPYC | Usual p50, p99 | Feeds' p99, in the two runs that noted it |
|---|---|---|
| 15, 6, 3 | 4.9, 16 | 9 to 27 |
| **The same, and the sockets share one of the 6** | 4.5, 13 | 10 to 63 |
| 16, 5, 3 | 4.5, 13 | 11 to 57 |
| They share two of the 6; all of them | 4.7, 14; 4.4, 15 | 15 to 140; 27 to 127 |
| They share one, and each socket thread keeps to four processors (068) | 4.8, 16 | 10 to 16 |

**Choice.** The bold rows. Sharing a processor is as good as taking it, and leaves the feeds some slack. The interval is a setting, `entry_interval_us`, because sequencers with
processors of their own only lose by it (reasoned); the benchmark sets it when it divides the processors. The pace of 300 µs is for every venue, and is between two that we measured.

**What it costs.** In whole runs on the EPYC the feeds' p99 doubled, from about 23 ms to 48, while the orders' gain was within the spread of the runs. So the shared processor
is the first thing to take back. A venue with slack pays about 0.1 ms for the slower pace (reasoned).

**Not built.** Processes that hold only sockets would free three seats (067), which is what the EPYC lacks. Committing without waking Ratis's own two threads would save 0.09 of a processor.

**Wrong guess.** That the stage with the longest wait shows who needs a processor. It does on the machine where it was measured.
