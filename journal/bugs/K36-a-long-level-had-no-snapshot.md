# K36: A snapshot of orders was refused for a book with nearly 600,000 orders at one price

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

The subscription was refused with `NotPermitted`.

## Cause

A replica read whole levels, and one answer holds only so much.

## Fix

A range can end inside a level, and goes on from the feed number at which its last order joined the queue. Changes that come between the parts are applied to the parts that were read before them (`Level`). The simulation cuts ranges at eight orders, so it splices parts all the time.

## Test

`MarketDataTest.aLevelThatIsTooLongForOneAnswerIsCopiedInPartsWhileItTrades`, with 610,000 orders, which failed before.

## Cost

The question and answer for a range have one more field. A replica's core walks such a level once for each 500,000 orders in it.
