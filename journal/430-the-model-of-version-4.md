# 430: The model of cluster version 4

## The problem

Version 4 adds eight sections to the rules, written by several hands at once, and they meet everywhere: a quote can trigger a stop in the record that trips its protection.
Scenarios try what their writer has thought of. So the model was written from `docs/rules.md` and the schema, mostly before the core's code existed, and the two were given the same generated records.

## Choices

- **Version 3's sequences stay as they were.** Mixing the new requests into them would have thinned out stories that 100 seeds reach only once or twice. Version 4 has a duel of its own.
- **Features can be left out one by one.** Each part of the core could then be tried as it arrived. Damage to a record can switch a feature on, so `Feature.eraseFrom` takes it out again.
- **Snapshots are taken where there is much output,** at one output in 30,000, as well as every 20,000 records. The fixed ones fall between stories, when no book is busy, and never met the snapshot bug below.
- **The footprint is measured by a binary search with `SetCapacity`.** A heap moves in steps of 400 KB of room, which would hide a wrong count of bytes for each stop or tag.
- **A rejected record is found by reading ahead.** The checker could have taken the replicas' list, but would then believe those whom it judges. It counts the votes itself, from the thread that copies the sequence.
- **Other tests on generated histories got seeds of version 4** by one rule, that seeds from 1,200,000 use everything. That cost a line or two in each.

## What the disagreements were

| Wrong | What | Seeds that showed it |
|---|---|---|
| Core | A snapshot did not load if it was taken while stops were triggered | 2 of 40 |
| Core | Stops triggered by a record's closing step gave the next record a step | 5 of 40 |
| Core | `SetInstrumentStatus` took Auction and Uncrossing | 1 of 40 |
| Core | After a timer had run out, a cancel was looked up in the previous sender's account. The search for theft found that too | Nearly all |
| Core | `readOnly` was ignored in a block that ended before `keyNonce`, so the key could trade | 1 of 50 |
| SQL history | It decoded a transfer by the version in its header, which the core ignores, and threw | `LedgerTest`, among 4 new seeds |
| Model | An order in an auction was charged for the meetings of the order before | 2 of 50 |
| Model | A release used the indexes' trust from before its record's price | 2 of 400 |
| Model | An accepted stop's FIX report lacked its tag, and Members could not open a sub-account | Many |
| Text | Whether a `FixRequest` with a broken header costs one unit | Several of 100 |
| Text | Whether fills earlier in a record count against a release's memory | 1 of 400 |
| Text | A login that logs out twice cancels at least one order each time | 1 of 400 |
| Text | The reserved mark is clamped for every order, not only for one that may rest | 1 of 300 |

Four of these first showed after ten million records had agreed. So the build's 100 seeds are no substitute for a long run before a release.

## The long run

Commit 070b8446, with seeds 1,001 to 2,000, which no earlier run had used: 100,758,536 records and no disagreement.

| What came up | Times |
|---|---|
| Released stops that executed; that were refused | 241,963; 210,627 |
| Partners cancelled | 101,916 |
| Duplicate tags; tags forgotten | 108,489; 493,768 |
| Buys by amount | 130,250 |
| Amendments of a book | 58,238 |
| Quotes that stayed or were reduced; quotes pulled | 249,081; 3,464,635 |
| Orders ended by a timer; by their own time | 1,741,232; 2,044,500 |
| Executions in auctions; auctions counted again | 445,067; 233 |
| Replaces by FIX | 27,406 |
| Requests outside their sender's roles; fees lowered by a tier; moves of funds | 211,558; 1,339,121; 178,484 |
| Rollbacks; promotions; requests rejected as poisoned | 2,843; 1,181; 46,612 |
| The rarest: a tick at its limit of expiries | 139 |

## Not done

Nobody has measured how many wrong boundaries the sequences would miss, as moving each of the model's comparisons by one would. The counts show only that each outcome occurs.
