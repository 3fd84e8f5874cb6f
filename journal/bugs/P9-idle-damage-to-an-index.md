# P9: Idle damage to an index is not found within 5 s

Status: open.

## How it showed

By putting back a check that had been dropped (L16). A bit that is flipped in an account's index of orders survives any number of rounds of scrubbing. That breaks the second half of
[promise 15](../../docs/promises.md). It gives no wrong answer while the other witnesses are sound: once the entry is used, the replica's chain differs and it is fenced. But such damage can
wait for days, and so meet other damage in a second witness.

## Cause

`Store.scrub` reads the tables' rows against their seals. The indexes and the account directories have none.

## Fix

None yet. An account's sealed row already holds the sum of its index's entries, so the scrubber could compare that as it passes the row, in bounded steps for a large account.

## Test

`OrderIndexTest.noFlippedBitSurvivesARoundOfScrubbing` is expected to fail.

## Cost

None.
