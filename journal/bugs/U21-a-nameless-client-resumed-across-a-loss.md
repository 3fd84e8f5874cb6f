# U21: A client that named no timeline resumed across lost history

Status: fixed.

Found by: reading the limit of [U3](U3-a-restored-venue-forgot-silently.md).

## How it showed

After a restore, a subscriber with no timeline resumed without an error once the new feed had passed its number. So did a trader, once another program had used its session.

## Cause

Both branches use the same numbers, and the venue did not know a restore from a restart, so it could not refuse those numbers.

## Fix

A timeline that begins on copied directories has the cause `Restored`. After that or `RecordsGivenUp`, such numbers are refused without a name ([340](../340-clients-that-name-no-timeline.md)).

## Test

`TimelineTest.afterALossSoIsAClientThatNamesNone` in `frontend/orders`, `TimelineTest.aStartFromCopiesIsARestoreAndTheNextStartIsNot` in `cluster/sequencer`, and `LostFeedHistoryTest.afterALossItIsRefusedThoughTheNumberExistsAgain`.
