# CR3: Activating version 5 could shut out every spot bid

Status: fixed.

Found by: reading the core, and then a test.

## How it showed

Version 5 was activated on a venue whose spot bids had nearly filled its memory. Every further spot bid then got `VenueFull`.

## Cause

Version 5 counts 160 bytes for the balance that each open bid may bring. The first new bid had to find room for those of all the older ones.

## Fix

`cluster-version` [itself](UG4-a-refused-activation-halted-the-old-release.md) refuses the activation unless the state, as version 5 counts it, leaves every account room for orders. The command says to enlarge the heap, and trading goes on meanwhile.
Exempting the older bids would have left open the hole that the count is there to close.

## Test

`MemoryTest.versionFiveWaitsForAHeapInWhichTradersCouldGoOn`.

## Cost

A nearly full venue needs a larger heap before it gets the corrections of version 5.
