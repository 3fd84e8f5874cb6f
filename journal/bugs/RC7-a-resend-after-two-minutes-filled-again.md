# RC7: A resend after two minutes was filled again

Status: partly fixed. A request that is made afresh, and whose tag is no UUID of version 7, makes a second order once its tag has been forgotten, which happens only after five minutes, and when [its room is needed](../../docs/tags.md#how-long-a-tag-is-remembered). [Journal 802](../802-answers-that-depend-on-what-the-venue-cannot-see.md) says what a whole fix would cost.

Found by: the outside test of the whole cluster under faults, and before that as X16.

## How it showed

A web order was sent again with its `orderLinkId` 125 s after it had been filled, and made a second order.

## Cause

The core forgot each tag two minutes after its order had ended.

## Fix

Once cluster version 5 is final, every tag outlives its order by the five minutes that were first promised. When there is no place for that, the new order is refused.
Each session's last 4,096 older tags are also kept with no limit of time. [Journal 740](../740-keeping-tags-for-a-stalled-client.md) has the options.

Once version 6 is final, no time ends a tag. The default heap holds 15 million, those of orders that never traded go first, and a copy that shows its age is refused if it may be older than the memory. [Journal 860](../860-tags-on-pages.md) has that design.

Once version 7 is final, a tag that is a UUID of version 7 is held against the same horizon by its own time. That is exact at any age, and takes no memory.

## Why the rest cannot be mended in the core

A resend that shows its age is refused however old it is. A binary one has its client order ID, a copied web request its timestamp, and a FIX one its OrigSendingTime or TransactTime.
One that is signed or dated afresh has the very bytes of a new order. To refuse it the venue must know every tag ever used, and at 10,000 orders a second the texts alone come to 27 GB a day.

Any smaller memory gives two different pasts the same state, and must then either repeat an order or refuse a new one. A Bloom filter fills up, and in the end refuses everything. Demanding that tags rise would refuse random ones, such as UUIDs.

So a remedy that keeps stock clients working can exist, but only outside the core's memory: an index of every tag on each replica's disk. The core does no I/O, so an order would have to wait for that lookup before it is applied, and the index would have to be in snapshots and backups. [Journal 1200](../1200-five-minutes-whatever-the-load.md#an-index-on-disk) shows that it would only move the bound.

## An attempt on disk

The real core was run with its entries in a mapped file, and its index in memory. With about a quarter of the file cached, a tagged order took 4.7 to 6.0 µs where it takes 1.9 to 2.2, and the index still bounds the memory. It was not kept ([journal 1461](../1461-tags-in-mapped-files.md)).

## Test

`TagsTest.noAgeEndsATagWhileThereIsRoom` and `TagMemoryTest`, and for version 5 the tests in `TagsTest` that name it. `TagMemoryTest.aTagThatSaysWhenItWasMadeMakesOneOrderAtAnyAge` has the UUIDs. `TagMemoryTest.aTagOutlastsAnyNumberOfOthers` is expected to fail.

## Cost

A program can no longer use a tag or a ClOrdID again. The kept tags take up to 1.6% of a replica's heap.

Under version 5, newer tags may take two fifths of the room, where they had a quarter. The default heap sustains 14,300 tagged orders a second instead of 22,000, and 10,700 from one account instead of 16,000.
At a steady 10,000 it has room for 1.7 million open orders instead of two million.
