# 1200: A tag lasts five minutes, whatever the load

## The problem

Release 0.5.0 promised that one tag makes one order for five minutes, and that a repeat names the first. [Journal 860](860-tags-on-pages.md) let the newest tags leave early when their room was needed, and promise 118 was reworded to hold only with the documented sizing.
On the default heap at 300,000 orders a second, a tag then lasted 19 s. A program that signed an order afresh after that bought twice.

Three things cannot all hold in a bounded memory: every tag lasts five minutes, a repeat names its order, and no order is ever refused. Naming takes at least the bits of an order's number, and nothing but a refusal bounds how many come.

## The options

Only the chosen one was built into the core. The sizes of the others are sums, for the default heap.

| Option | Gives up | |
|---|---|---|
| Forget early, as in journal 860 | The five minutes | A wrong answer, which nobody is told of |
| Keep fingerprints of what is forgotten early | The name, and nearly the refusals | At 4.6 bytes a tag in buckets, five minutes of 300,000 a second take 590 MB of the 850 that tags have. A Bloom filter in an eighth of the room would refuse about one new order in 2,000, with an answer that says "perhaps executed" |
| Shorter entries that still name the order | Nothing, up to a point | About 16 bytes, so the limit moves 3.4 times, and is still there |
| **Refuse the busiest accounts** | The refusals, beyond the sizing | Chosen. It is what 0.5.0 did, at 2.7 times the load. It is quick, says its cause, and deletes the rules for leaving the queue early |

## What had stopped us

Journal 860 rejected this because a refusal for want of room cannot be remembered, so its copy could execute ([KN2](bugs/KN2-a-rejected-order-executed.md)). That is true of five minutes, but not of memory as such.
Such refusals now have a series of their own, which skips the queue. They last as long as they did under journal 860, and a copy that shows its age is refused after that.

The other fear was [TG1](bugs/TG1-tags-stopped-the-venue.md), in which everybody was refused at once and nothing said why. An account without a full page is never refused, reduce-only orders have a sixteenth of the places in reserve, and the alert fires at 80%.

## What we got wrong

We first took the old rule as it was: an account may have three times what is free, of three quarters of the places. The test of the documented sizing then failed, since one account sends half of its orders.
With six times what is free of seven eighths, even a single account reaches the three quarters that the sizing counts on.

Young pages cannot give their room back either. If the state doubled within five minutes, the two together came to 1.4 times the room, so an order that grows the footprint must now leave the queue its bytes.

## An index on disk

An index of every tag on each replica's disk would also end [RC7](bugs/RC7-a-resend-after-two-minutes-filled-again.md), and had never been costed. We timed the one step that decides it, and did not build the rest.
A random read of 4 kB past the page cache took 82 µs at the median and 655 µs at the 99th percentile, in 3,000 reads on a busy virtual machine. Every new tag must be shown to be absent, and the core has about 2 µs for an order.

| At 150,000 tagged orders a second | For five minutes | For a day | For a year |
|---|---|---|---|
| Entries of 32 bytes, in each replica and each backup | 1.4 GB | 415 GB | 151 TB |
| A filter in memory that spares 99 reads in 100 | 56 MB | 16 GB | 6 TB |

Without the filter the reads alone are twelve seconds' work in each second. With it they are an eighth of the core's time, and the filter outgrows any heap within days, so the memory is bounded again and only the bound has moved.
For five minutes the index would save a heap of 16 GB. It would put a disk's stalls into every replica's core, and gigabytes into the snapshots from which one starts.
