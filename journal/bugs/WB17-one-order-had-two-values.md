# WB17: One order had two values

Status: fixed.

Found by: the outside test of the web API, and as RC2 by the check of the record. A buy was worth 53.705472 by its `orderLinkId`, and 53.7054716072 by its `orderId`.

## Cause

The core sums what was settled, which a fractional book rounds to atoms. The history and the stream multiplied without rounding.

## Fix

Every view shows what was settled, as the ledger does. For spot that is the fill's `proceeds`. A perpetual's fill does not report it, so it is rounded as in matching.
The exact product could not serve, since the core does not keep it, and open orders must be shown without the history.

An ended order that is read by its `orderLinkId` now comes from the history if that has it. A stop used to lack its `triggerPrice` there.

## Test

`anOrderHasOneValue` and `anEndedStopIsTheSameByEitherName` in `testing/ccxt/reads.test.js`, which `WebAnswersTest` runs.

## Cost

`avgPrice` can be slightly beyond the limit in every view. An order's fills are read one by one, and no longer summed by price. By reading, an auction on a fractional perpetual rounds otherwise, so there the views can still differ by an atom for each fill.
