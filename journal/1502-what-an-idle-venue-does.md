# 1502: What an idle venue does

**Problem.** An idle `./meridian up` should take under a quarter of a processor. **It takes 0.74 to 1.04, as 0.5.0 did beside it, so the goal is missed.**

## Where the time goes

[The experiment](../experiments/idle) counts each thread's time and wake-ups. The venue woke 10,000 times a second, for about 70 µs each, and no kind of thread had more than a seventh of the time.

| Cause | Wake-ups a second |
|---|---|
| Entries. There were 38 a second, and each wakes nearly every thread of the venue. Only 10 were ticks, and most others were nodes' signs of life | About 3,300, by the saving below |
| Naps that ended with nothing to do, in the nodes | About 1,500 |
| The web server's timers | 800 |
| ZGC's director, which each of six processes runs 100 times a second | 600 |
| The rest is mostly Raft's heartbeats, surveys, the sequencers' statuses and the front ends' pings | About 3,800 |

## What was tried

- **Kept:** a web server's thread with no subscriber no longer publishes 100 times a second. That saves 400 wake-ups a second, and no time that could be measured.
- **Not kept:** the leader holds a front end's announcement, a risk replica's heartbeat and a disk's report for the next entry, which is a tick at the latest. That halves the entries. It is `signs-of-life.patch` in the experiment, for commit 5bf00e819.

Ten venues ran at once on 32 virtual processors of an AMD EPYC. Each column is three of them that started within 15 s.

| Processors, from 300 s to 340 s after the start | First | Second | Third | Wake-ups a second |
|---|---|---|---|---|
| 0.5.0 | 1.12 | 0.76 | 0.76 | 9,400 to 10,000 |
| **With the web server's change** | 1.04 | 0.77 | 0.74 | 9,000 to 9,500 |
| With both | 0.73 | 0.63 | 0.56 | 7,700 to 7,800 |

A minute after the start, while the compilers work, 0.5.0 took 1.24 to 1.29 this build 1.18 to 1.29, and with both changes 1.03 to 1.10. The tenth venue had both changes and no optimising compiler, and took 0.72, so compiled code is not the cost.

The second change saved a sixth, but three cases of `LateReadersTest` then failed, because a new subscriber had no snapshot yet. The likely cause is that a reader's login waits for a record that was sequenced after it, so fewer entries make logins slower. A sixth that still misses the goal is not worth that.

## What a quarter would need

A quarter of a processor is about 3,500 wake-ups a second. Ticks and the detection of faults take more than that by themselves. It would need slower heartbeats or fewer processes, and `up` is where people try a failover. The nodes' naps were left too: a relay's decides how soon it leaves a silent source, and the others are worth a few hundredths together.
