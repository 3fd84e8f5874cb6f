# 765: What shows that records are gone

## The problem

After [700](700-an-old-history-never-wins.md), the venue still opened without acknowledged orders, and asked nobody, if no relay held them either. That took damage which passed for a torn write ([X4](bugs/X4-damage-on-every-holder.md)), or old copies of two machines ([X3](bugs/X3-old-disks-passed-for-a-restart.md)).

## A second fsync

[018](018-hidden-damage-takes-a-majority.md) showed that only something made durable between the fsync and the acknowledgement tells the two kinds of bad tail apart, and declined to pay for it. We now pay.
The mark is one block that is written over in place, past the page cache. On the machine at hand, 1,500 such writes with their fsyncs took 0.15 ms at the median and 1.0 ms at p99.

These are runs of `spot.toml` without its fault, in turns, on 18 processors that several builds shared. All times are in ms.

| | p50 | p99 | The load generator's own lateness at p99 |
|---|---|---|---|
| One fsync | 5.0, 6.4, 4.6 | 18, 32, 33 | 4.7, 9.7, 8.5 |
| Two | 4.1, 3.1, 9.0 | 55, 545, 467 | 15.42, 152, 216 |

The tails were far worse with two. The generator writes no log and was late too, so we blame the shared processors, but these runs cannot show that. A disk with slow fsyncs pays in proportion.

## When do copies need an operator?

Only the last option was built.

| Option | Why not, or why |
|---|---|
| Whenever most members are on copies | Every restore, and every `chown -R`, would need an override that tells the operator nothing new |
| Whenever most are, but not all | Moving two sequencers' directories would need one, although sound relays prove that nothing is missing |
| **The same, if a relay may have forgotten records** | Chosen. A member that is on no copy shows that nobody decided to restore the venue, and nothing else can vouch for the copies |

[evidence.pml](../docs/models/evidence.pml) checks both rules, and shows that none can cover snapshots of whole disks.
