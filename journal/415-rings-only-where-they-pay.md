# Rings only where they pay, and what version 4 cost

**Problem.** On separate machines `twice-the-peak.toml` executed 567,000 of 600,000 requests a second, with the witnesses' deciding thread 90% busy. Version 4 had also added branches to every order.

**Method.** As in [310](310-where-the-gap-to-the-prototype-lies.md): builds took turns on a tape that 0.3.0 had recorded, each under its newest cluster version, with Java 25 on a very busy Zen 5 machine. Figures are the deciding thread's processor nanoseconds for a record,
over the first five to eight million measured records. Two copies of one build differed by up to 6%. All builds of version 4 in one sitting ended on one chain.

## Rings

The profile was flat, but for a fifth spent waiting for memory. Counting lines on paper showed that rings were behind much of that. Makers send nine tenths of that traffic, every maker had rings, and an order that leaves one touches five lines. Only a mass cancel needs them, which is one request in 500.

| `twice-the-peak.toml` | One sitting | Another |
|---|---|---|
| Rings from 512 orders, as before | 1,277; 1,345 | 1,211 |
| No rings below 32,768 orders: a mass cancel reads the account's whole index | 1,144; 1,142 | 1,162 |
| That, with a quicker search for one book, and rings for an account that searches often | | 1,091; 1,116 |

Searching alone would let one account burn about 100 µs with each empty mass cancel. So searches add to an account's debt, new orders pay it off, and the account gets rings once the debt is what making them costs. It loses them when the debt is paid.
The price is that making rings for 32,767 orders is one record of some milliseconds, which we did not time. A cancel for all books takes one search and not one for each book.

## Version 4

| Against 0.3.0 | 0.3.0 | Version 4 | |
|---|---|---|---|
| `twice-the-peak.toml`, before any of this | 1,294; 1,220 | 1,333; 1,271 | 4% slower |
| The same, with the new rings | 1,357; 1,339 | 1,230; 1,237 | 8% faster |
| `peak.toml`, with the new rings | 808; 777 | 798; 803 | 1% slower |
| `crash.toml`, with the new rings | 1,430; 1,306; 1,415 | 1,494; 1,455; 1,508 | 7% slower |
| The same, with an account's holdings fetched at once | The same sittings | 1,523; 1,351; 1,416 | 3% slower |

We had expected the new branches to be the cost. The largest part was a rejection's figures. In the crash 3% of requests lack margin, and to say how much is there the core visits all of the account's positions, where the estimate had been enough to refuse.
That was 3.3% of the profile, and is 2.3% now. So the last line's gain is one or two points by the profile, and the rest of it is noise.

Four later sittings of the crash, with the changes below, were 10, 6, 7 and 3% slower than 0.3.0. **So the crash's deciding thread is about 5% slower, which this machine cannot tell from the mark of 5%.**

## Long records

Any record over 64 bytes ended a batch of reading ahead and got none itself, which was every tagged order, stop, mass quote and liquidation. They now stay in the batch.

| `peak.toml` with a tenth of stops | One sitting | Another |
|---|---|---|
| Before | 1,715; 1,709 | 1,497 |
| Long records stay in the batch | 1,533; 1,561 | 1,457 |
| That, and a queue's first stop is sought only when that has left | | 1,245; 1,130 |

That is still half as much again as the plain peak. A fifth of it is cache misses in the tree of stops, which nothing reads ahead for.

## What failed

Fetching the lines around orders during a long sweep's steps, and not after them, gained nothing: 1,081 and 1,110 against 1,091 and 1,116, and in the crash 1,547, 1,457 and 1,434 against the last line above. It is in [experiments](../experiments/core-turns/rings/README.md).

With fewer rings the warm-up no longer had any, so the first real ones discarded the compiled code of every order. It now has an account that gets them.

Reading ahead across liquidations gained nothing that showed: 1,076 and 1,109 against 1,102 and 1,106 on `twice-the-peak.toml`. Nor did moving a field out of `BookSide`, which by our count had outgrown its cache line. Both stay, since they cost little.

Scrubbing on another thread was not tried. By a witness's profile it might give 1 to 3%.
