# M4, K21: Scattered account IDs, a large capacity or many positions took every replica out of memory

Status: fixed.

Found by: a model's review of the rules and the liquidator, at c2afe8e.

## How it showed

31 accounts with IDs 33,000 apart, each with an order on 400 books, took 1.6 GB, and all five replicas died again at each restart. `set-capacity` took more than the heaps held, and nothing limited positions.

A third way was found while mending those. Filling the venue again and again, from fewer accounts with more orders each, left 380 bytes of index behind for each order.

## Cause

The directories took a slab for each book and range of account IDs. The core knew nothing of the heaps. Memory that one size of order index had used could serve no other size.

## Fix

Directories go by an account's place in the order of opening. Replicas announce their heaps in `NodeAlive`, and with keys only they may. The core reckons a [footprint](../../docs/rules/operators.md#9-operators-and-nodes)
from the state alone, and refuses with `VenueFull` whatever would take it past two fifths of the smallest heap. Traders are stopped a sixteenth earlier, so that withdrawals go on, and can always close.
Order indexes are kept packed, and a slab that they leave is used again.

A review found that where the heap and not the capacity is the limit, one large account could take the footprint to the traders' share. Small accounts then lost the places that are kept for them, and could
add no position even once that account had cancelled. An account with 100 orders is now stopped another sixteenth earlier.

## Test

Eight cases of `MemoryTest` failed before, as did the line of `StolenKeyTest` in which a front end announces a heap. The reproduction says "gone": 12,400 orders rest.
`aLargeAccountCannotUseUpTheRoomForOthers` failed before the review's change. `theStatedSizeFitsTheDefaultHeap` shows that honest trading is not refused.

`VenueCommandsTest` had set a capacity of 8 million on default heaps, to see the warning. It now sees that refused, and the warning at 2,550,000. `CoreMemoryTest` compares the costliest orders with the footprint in place of a constant.

## Cost

Availability: a replica with a small heap stops the venue's growth while it is live or a witness. The footprint never falls. Speed: one more lookup for each balance or position, and a copy when an index changes size.
Format: `NodeAlive` has a new field, and the snapshot new tables. The harness gives replicas more heap for large books.
