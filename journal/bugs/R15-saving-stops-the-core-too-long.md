# R15, K32: Saving a snapshot stopped a risk replica for 2.7 s at five million orders

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed

With 4.9 million orders the core stood still for 2.7 s. While the other risk replica was down, nobody liquidated meanwhile.

## Cause

The whole snapshot was encoded during the stop, in the order of the books, with a cache miss for each order.

## Fix

During the stop the rows are only checked and copied, slab by slab (`Core.freeze`). Another thread puts the copy in order and encodes it. The bytes of a snapshot are the same as before.

## Test

`FrozenStateTest` shows that a copy gives the snapshot of its moment while the core goes on. It asserts no time, and could not be run before the fix, since it uses the new method.
The reproduction calls a method that is gone. Changed to call `Core.freeze`, with 4.9 million orders on an overloaded machine, it gave a stop of 878 ms the first time and 363 to 428 ms afterwards. The old encoding took 3,846 ms in the same run. The largest capacity, eight million, was not measured.

## Cost

While it saves, a replica takes about three quarters of its state's size outside the heap: 700 MB at five million orders. Encoding takes 10 to 50% more processor time.

## Review

A review compared the copy with the core's own encoding on a state of many slabs, with gaps in its IDs and rows that had been used again, and found no difference (`aCopyOfALargeStateGivesTheSameSnapshot`).
The tests fail if the copy shares the core's slabs. By reading, a want of memory for the copy was taken for damage, and fenced a sound replica. It now only fails that snapshot.

A second review added what was missing. `FrozenStateTest.theCoreStandsStillForLessThanHalfOfWhatEncodingTakes` compares processor times at 300,000 orders. The reproduction allowed 2 s where encoding took 2.7, so half is stricter.
`SnapshotWriterTest` shows that the core goes on before its copy is written, and that a want of memory fails only that snapshot. A table whose copy ran out of memory half way kept what it had taken until the next collection, and now frees it.
