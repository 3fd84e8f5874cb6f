# 070: A book's snapshot is copied in steps and patched by the feed

**Problem.** A late joiner needs a book that splices exactly into the feed. The book may hold 200,000 orders, and the thread that
copies it also serves every live subscriber.

**Options.** `experiments/feeds/run.sh`: one book of 200,000 orders on 200 levels, JDK 17, six snapshots in a row. The machine was
busy with other work (load 12 to 31 on 32 cores), so the figures are rough.

| | Longest pause for others, warm | First time | Standing cost |
|---|---|---|---|
| Copy from the core in one go | 47-54 ms | 178 ms | none |
| Copy in steps, encode in one go | 15-22 ms | 99 ms | none |
| Copy and encode in steps | 2-8 ms | 43 ms | none |
| Keep a second set of books from the feed | not built; it would still have to be copied | | 570-700 ns a feed message with the client's `LocalBook`, and memory that no hash covers |

**Choice.** Steps. Each cycle copies about 1,024 orders' worth of whole levels and notes the feed number for that range of prices.
Certified feed messages with a higher number are applied to the ranges already copied; the others need nothing, since the core is
never behind the feed. Once the certified feed passes the last copy, every range stands at one number. Each patch is checked
against the message's `levelQuantity`. The whole snapshot then takes 83-150 ms to reach the subscriber instead of 61-84.

**Wrong guess.** We wrote the one-go copy first, expecting 50 ns an order. It was 250, presumably because each order is a cache miss
and is checked against its hash. One subscriber asking every second could have set everybody's p99.

**Limit.** A level is never split, so 200,000 orders at one price are still copied in one go.

## One cursor for joining, replaying and falling behind

After a snapshot, on a resume and in a FIX resend, a client is somewhere behind the live output. We considered buffering live
messages while history is read and then switching over (reasoned, not built): that needs memory for each client, and has a seam
to get wrong. Instead `OutputCursor` holds only the next number, and takes it from whichever of the two offers it first. A
client whose queue is full simply stops taking live output, and later finds itself behind. So a burst costs nobody a
disconnection, and a client costs at most 2 MiB of queue.

With 400 instruments on one connection, server and client on one thread and the core left out, that path carried 2.4 to 4.5
million messages a second in 11 of 12 rounds, and 0.6 million in the other. The peak needs about 0.4.

## When to send clients away

At first a replica closed its connections once it had been 30,000 records behind for 1.5 s. In `selloff` on an overloaded machine
both drop copy replicas fell behind together, and four clearing sessions were disconnected 26 times in one run and 468 in another.
The reasons were not recorded then, and we blame that rule. Nothing was lost, but each move added a resend to a replica that was
already late. Now 1.5 s applies only to a replica that makes no progress, and one that is merely behind gets 10 s.
The next run, just as overloaded, had one drop copy disconnection, for silence, and none of market data.
