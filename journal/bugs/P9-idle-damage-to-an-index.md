# P9: Idle damage to an index was not found within 5 s

Status: fixed.

Found by: putting back a dropped check (L16).

## How it showed

By putting back a check that had been dropped (L16). A bit that was flipped in an account's index of orders survived any number of rounds of scrubbing, against the second half of
[promise 15](../../docs/promises.md).

## Cause

`Store.scrub` read the tables' rows against their seals. The indexes and the account directories have none.

## Fix

All memory of the core that is not a table is now `SummedSlabs`. Each slab has a sum, which every write moves by its difference, and which the scrubber checks in the same round as the rows.

## Test

`OrderIndexTest.noFlippedBitSurvivesARoundOfScrubbing` was expected to fail, and passes. It used to flip each bit through the ordinary setter, which now moves the sum. It flips the same bits behind the sum's back instead.

## Cost

Speed: an addition for each write to an index, and the scrubber reads the indexes too.
