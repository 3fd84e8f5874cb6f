# K8: A transfer's reference was forgotten after ten million others, and then moved money again

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

The rules said so, and no test reached it.

## Cause

References were kept in a ring, to bound their memory.

## Fix

All are kept. Each counts in the venue's footprint (M4), and a transfer for which there is no memory is refused with `VenueFull`.

## Test

`MemoryTest.aReferenceMovesMoneyOnceHoweverManyCameBetween` makes ten million transfers and repeats the first. It failed before. There is no separate reproduction.

## Cost

Memory and snapshots grow with every transfer: 0.17 GB of heap for each million. The largest useful heap holds about 190 million.
