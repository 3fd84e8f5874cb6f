# 471: Checking cluster version 4 from outside

## The problem

Version 4 adds stops, quotes, auctions, tags, two more ways to trade and a standby site. The outsider's model predicts every byte of spot trading, and knew none of that. [Journal 472](472-runs-of-the-check-of-version-4.md) has every run.

## The options

| Option | For | Against |
|---|---|---|
| Teach that model the new rules | Every byte is predicted | It repeats the reference model, and says nothing about the web API or FIX, whose sessions it cannot read |
| A drill for each feature, on the example venue | Each is short | There is no load, no partition and no power cut |
| **An annex:** more clients beside the main load, on books of their own | Every existing act applies, and the main load's checks are unchanged | It predicts no matching or margin |

Only the last was built. It needed a truth that does not come through the web server or the FIX front end. So each named order buys a quantity of its own, and the public feed shows how often it was entered.

A promotion loses records, which no model can follow. Its judge asks only what each client had heard before, and what it was given or told afterwards.

## What it found

| What a user saw | Found by | Since |
|---|---|---|
| A FIX order that a desk had shed was never answered. The shortened request kept its old block length, so the core made no report | A run on starved processors, which was meant to test the standby | Mended |
| An engine at a standby's front end stayed logged on, and none of its orders was ever answered | The same run | Mended |
| With TLS, QuickFIX/J never got back after a new timeline. It did not see a Logon that had nothing behind it | `wild` with TLS | Mended: that port sends no session tickets |
| FIX orders that TCP had retransmitted executed up to 3.1 s after they were sent | Reading, and then `clearing-deaf-in-turn` | Mended |
| After a promotion, the old witnesses' hashes fenced two healthy replicas | `promotion-2` | Mended |
| `meridian lost` left out quotes | `promotion` | The history has recorded them since |
| A private stream that had just been opened got an earlier fill with no `orderLinkId` | The starved run | Where a stream begins was changed for other reasons. It was not seen again, but nobody has shown that it is gone |
| Another web server carries out the replay of an amendment or a cancel | `web_guards` | Open, and a stated limit. The same server refuses it |
| With both of a standby's front ends silent, the web API's reads took 4.9 s, and drop copy 2.6 s | `standby` | Open |

Reading the rules before they were built showed that one account could use up the tags of all busy ones, and that stops which are fill-or-kill cost much and risk nothing. Both rules were changed.

The worst bugs appeared only by accident, on processors that other work had filled. The act that was then written to have FIX orders shed, `witnesses-stutter`, shed none of them on free processors.

## The check's own mistakes

- The model had to learn twice more what a rejection names: for an order of an earlier timeline, and for a withdrawal. The rules stated both.
- The judge of a promotion counted a response that had come on a connection which its trader had left.
- `promotion-2` first opened the old site to clients while it still had a leader, which the runbook forbids. Forty-one clients then resumed across the loss, evidently there, and six that had lost nothing were turned away. So that step of the runbook matters.

## Changed tests

Every line that was removed or altered in a test from c211b4db to 718dc2c5 was read, but long hunks only in part. None claims less of the venue, with these remarks.

- The benchmark's checker no longer compares the schema's version in a `Shed` or in a report of drop copy, since neither comes from the core.
- `DifferentialTest` at first insisted on the old reasons only under version 3. It now does under version 4 too, but for five rare cases.
- `VersionFourChecksTest` changed its seed twice, because those seeds had no auction to spoil.

## What was not checked

- Nothing ran at peak, or for an hour. The main load was 1,000 to 6,000 requests a second, apart from one surge, and the nodes mostly ran without the optimising compiler.
- The answer to a shed FIX order has been shown only by `SheddingTest`.
- Version 4 had 6 chaos schedules, where 100 were wanted, and three of those were late on starved processors. It had 2,500 simulated seeds, where 10,000 were.
- On the last code, the move back to the first site has no clean run.
- The two sites had no delay between them, and no site was promoted twice.
- A web client is not told that history was lost. Its stream is closed as in any outage, so it must fetch its orders again, and an `orderId` that was lost can come to name another order. The judge asks only that the stream is closed.
- [guarantees.md](../docs/guarantees.md#what-only-tests-check) lists the new promises that only the venue's own tests check.
