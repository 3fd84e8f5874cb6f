# MG2: A relisted book was reported suspect for good

Status: fixed.

Found by: the outside test of margin.

## How it showed

After a book with a suspect price in its past was delisted and its symbol listed again, a risk replica reported `suspect_index` every second.

## Cause

The counts were kept by symbol, so the two books overwrote each other's.

## Fix

They are kept by instrument ID. The watch's other events look only at books that are not delisted, whose symbols differ.

## Test

`VenueCommandsTest.aWildPriceIsHeldAndNamedAndAJumpThatBankruptsIsPaidFor` now lists the symbol again, and failed without the fix.

## Cost

None.
