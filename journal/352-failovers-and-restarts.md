# 352: A takeover takes about 15 ms, and a restart is mostly the JVM's

## The problem

[218](218-a-quicker-failover.md) left 26 to 52 ms from noticing a loss to the first block, and worst waits of 291 ms for a kill, 638 for a pause, 418 for an isolation and 196 for a handover.
The goals are 100, 300, 300 and 30.

## What changed

- The log begins no segment for a new term ([350](350-a-log-of-our-own-under-ratis.md)).
- A leader takes input once its first entry is committed. Ratis's own word came after another thread had fsynced a file of the members, which we delete at every start.
- A candidate asks for votes while it saves its own. It holds the server's lock throughout, so it counts no vote and answers nobody before that is done.
  If it dies in between, its own vote was never counted, and its disk is merely an old one, which `rejoin.pml` already covers.
- The warm-up rehearses a handover, and not only a death.

These are the steps in ms, at 300,000 a second in [the rig](../experiments/sequence-path), over 14 faults on a busy machine. The earlier figures are 218's, from a whole venue, so the two were not taken in turns.

| Step | Before | Now |
|---|---|---|
| Until a member stands | 3 to 7 | 1 to 5, and 13 at a process's first death notice |
| Saving the votes | 8 to 17 | 4 to 10 |
| From winning to taking input | 12 to 28 | 4 to 12 |
| The worst wait at a relay: handover; kill; pause | | 19 to 40, and once 92; 17 to 50; 216 and 217 |

In one run on a calm machine at 600,000 a second, the worst waits at a relay were 24 and 25 ms for a handover, 33 and 24 for a kill, 230 for a pause and 219 for an isolation.

**Ratis's part** is now the file that it writes for a vote, 2 to 4 ms, and its change of role, 1 to 4.

One run of the whole venue at d6046fef, with `failover.toml` at 35% of its length, had worst waits of **108 ms for the kill, 565 for the pause, 272 for the isolation and 55 for the handover.** Only the isolation meets its goal.
The load's own lateness was 240 ms at p99 in that run, and it had no marks, so we cannot say why the pause took so long. A marked run of the whole venue at 30,000 a second had 231 for a pause and 230 for an isolation, and
its first output came at most 4 ms after the first block. So what lies beyond the sequencers' part is in working off the backlog, or in the longer patience described below.

## Cold code

**A wrong trail:** our first runs had handovers of 75 to 145 ms. The rig's layout had turned the warm-up off, as a local cluster's does. Those runs show what it is worth: 167 classes were loaded
and over 200 traps met within 90 ms of a first handover, against 18 and 18 with it. `-XX:PerMethodTrapLimit=0` removes the remaining traps. In one pair of runs its waits were 5 ms lower at the median, which is within
this machine's noise, so we left it out.

## Elections that no fault caused

A pause of the whole machine caused one ([T7](bugs/T7-a-pause-of-the-machine-deposed-the-leader.md)), and slow handshakes caused handovers ([S44](bugs/S44-a-drain-deposed-a-healthy-leader.md)). Both are mended.
A leader that alone is starved for longer than the timeout cannot be told from a frozen one. But such a silence usually follows shorter ones, so for 10 s after a silence of over half the timeout, followers wait twice as long as that was, up to two timeouts.
On a calm machine that costs nothing. On a noisy one a frozen leader can take 400 ms to notice, which misses its goal. We did not measure how many elections it prevents.

## A restart

All three sequencers were killed at 300,000 a second and started again, twice, on eight busy processors. Times are ms from the start.

| The JVM, the command line and the libraries | Stream and checkpoint are open | The log is checked | Ratis is open | A leader takes input | The log is replayed |
|---|---|---|---|---|---|
| 970, 1,040 | 1,320, 1,440 | 1,830, 1,970 | 2,160, 2,330 | 2,510, 2,890 | 3,290, 3,480 |

Opening Ratis takes 340 ms, nearly all of it loading classes, where [054](054-what-a-restart-waits-for.md) had 700 to 800 for reading the log again. That entry has the options for the rest.

The first new record reached a relay after 3.4 and 3.5 s, so the goal of 3 s is missed there. In one run on a calm machine of 32 processors, at 600,000 a second, **it came after 2.4 s, and the backlog was through after 2.9.** The replicas and front ends were not part of that.

With every node killed, the outsider at 8,000 a second broke promise 37 in both of two acts: the nodes were ready after 24 and 19 s, and the backlog took over 2 s more. Its six processors were 97% busy before any fault.
In the waits that we looked at, the backlog was sequenced within half a second and answered two seconds later. Nothing was changed for that.

## Not done

[K30](bugs/K30-a-follower-that-has-just-come-back.md) still needs a stream that can have a hole.
