# 860: Ended tags lie on pages, and a rejection takes its tag

## The problem

Two bugs had to be mended together. An order that had been rejected could execute when a copy came ([KN2, KN3](bugs/KN2-a-rejected-order-executed.md)), so rejections need places. And places were already so dear that the venue refused every tagged order after 208 s of the average load ([TG1](bugs/TG1-tags-stopped-the-venue.md)).
The aim was 300,000 tagged requests a second for ten minutes, with no promise given up: five minutes for every tag, a stalled session's last tags for longer, and a full description of each ended order.

## The form of an entry

Only the chosen form was built. The other sizes are sums.

| Option | Bytes a tag | |
|---|---|---|
| A row with the text, as in 0.5.0 | 160 | Five minutes at the aim would take 14 GB, which is more than the largest room |
| A row with a hash for the text | 80 | Each row pays for a seal, a key and a link, and each eviction changes a sorted tree |
| Full rows for a while, and then a hash with only the order's numbers | 35, after 160 | Each tag is indexed twice, and a status request gets a worse answer as its order ages |
| A Bloom filter | 2 to 4 | It refuses new orders at random, and cannot name the first order |
| **Entries of four words, seven to a page** | **55** | Chosen. The seal, the time and the bookkeeping are paid once for a page, and every answer stays as it was |

The hash has 72 bits. With 64, one account that held 50 million tags and sent 300,000 a second would have had a wrong `DuplicateTag` once a fortnight, and with 72 once in ten years. It includes the account, which is also compared, so a crafted collision hurts only its maker.

`Chains` would have needed a link in each entry, and `Buckets` takes 18 to 64 bytes for one and doubles in one step. `HashIndex` is linear probing with homes that rise with the hash. It can therefore change to any size a few slots at a time, and release the old slabs as it goes.

## Where the room comes from

| Option | |
|---|---|
| Count the peak in the footprint, as before | A memory that forgets only when it must always fills, so tags would take their share from orders for good. One burst did that in 0.5.0 |
| A fixed share | An eighth is all that the default capacity leaves, and holds 104 s at the aim on the largest heap |
| **Whatever the footprint leaves, up to half** | Chosen. Sizing for orders stays as it was, and tags can never have one refused. The price is a table that really shrinks, `PackedTable` |

The places are worked out only at ticks. In the middle of a record, the core and the reference model need not have the same footprint.

## Whose tags go

- **The oldest of all** lets one session flush everybody.
- **The oldest of whoever has most** was our first choice, and is wrong. With 60,000 sessions on the default heap each gets about 200 tags, and a market maker's 200 are 20 ms.
- **Strictly those that never traded** fails too. Tags of orders that traded would in the end fill the memory, and a rejection would be forgotten at once.

So there are two stages. Three quarters are a queue, which gives all the same time, unless one series has a twelfth of it. The rest is shared by weight, where a page of untraded tags weighs eight times as much as another.

At first the queue took no notice of kinds. The benchmark then showed that, on the default heap at the aim, the busiest session lost its traded tags after 36 s and its untraded ones after 35 s. So untraded pages now leave the queue first, until the others are half of it.

## A rejection for want of room

We first meant to refuse tagged orders while the memory had no place that was old enough. But that refusal cannot be remembered, so its copy could execute, and it is the very stop that had to end.
Instead there is always a place, and each account has a horizon: the latest time up to which it has lost a tag. A copy that shows an age near that gets `TagForgotten`.

A fixed margin of ten seconds would have refused fresh web orders whenever the memory was shorter than that. So a web order must lie in the newer half of its account's memory, which a fresh one always does.

FIX has no OrdStatus for "not known", and its own convention for an unknown order is "rejected", which was the bug. So that answer is a BusinessMessageReject.

## What it cost elsewhere

- A web order that is sequenced late, is shed or passes its key's rate used to get 503 or 10006, on which ccxt tries again. Those outcomes are now final, and with the old codes a program would have sent the same ID for ever. They are now 170210 and 170005. An order without an `orderLinkId` keeps the old codes.
- The web server tried a stop without a direction both ways, under one tag. The core now chooses, with the kind `Either`.
- An order that was renamed before version 6 became final keeps the old rules for its life. Moving its tags would have needed to know which row ended by a rename, which no column says.

The fuzzer found one mistake, in its first 3,400 records: a record that the operators had rejected repeated the `finalForTag` of the request before it.
It later found a second. The core and the model had always ended a pair's two tags in different orders, which no output showed until that order decided what went on which page. The rules now state the core's.

## Measurements

These are from [experiments/tags](../experiments/tags), on the core alone, with Java 25 on a virtual AMD EPYC whose processors were all busy with other work. Times are the processor time of deciding and publishing, so trust the ratios. The rate is in venue time.

| Nanoseconds a request, in three alternating runs of 10 s | 0.5.0 | Now |
|---|---|---|
| Every request a new order with a tag | 1,820; 2,057; 2,388 | 1,876; 1,831; 1,993 |
| The same without tags | 699; 677; 774 | 807; 652; 751 |
| **So for a tag** | **1,121; 1,380; 1,614** | **1,069; 1,178; 1,241** |
| Orders that rest and are cancelled by tag | 2,087; 2,547; 2,349 | 2,032; 2,359; 2,392 |
| The same without tags | 1,025; 1,028; 1,007 | 998; 999; 985 |

In those runs neither build had begun to forget. Doing so adds 300 to 500 ns now. Before the core read ahead for tags and freed a row in one step, a request on a full memory took 2,900 to 3,400 ns, and afterwards 1,700 to 1,900, but those runs did not alternate. Reading ahead alone gained from 3 to 30%.

| 300,000 new tagged orders a second | Rejected for tags | Bytes a tag | The memory at the end |
|---|---|---|---|
| 0.5.0, default heap | All after 14 s | 149 | |
| Now, 32 GB, for 600 s | None of 180 million | 55 | 118 million tags, going back 300 s for the worst session |
| Now, default heap, for 300 s | None | 66, since many are of orders that traded | 19 s for the worst session, and 212 s for orders that traded |

The run with 32 GB was made before the queue took notice of kinds. That change acts only when the queue cannot hold five minutes. A snapshot of the default heap's full memory had 442 MB, and took 2.5 s to write.

**A tag still more than doubles the cost of an order.** It gets a row of 128 bytes even if its order ends at once, and closing a page has about fifteen cache misses in a row. Nothing here was run through FIX or the web at this rate.

## For the lanes

A page belongs to one session, a horizon to one account, and an entry's hash includes its account. So each lane can have a `TagMemory` of its own. What is shared is the number of places, the queue, and the counter that orders it. A fixed share for each lane would lower what one account can have.
