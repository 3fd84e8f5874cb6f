# UL17: Only a command kept a perpetual with too few feeds out

Status: fixed from cluster version 7.

Found by: a list of known bugs, by reading.

## How it showed

A program's own `SetVersion` passed the command's check, so a book with one feed or two went on taking new risk ([M12](M12-one-wrong-feed-of-three.md)).

## Cause

The core had no such rule.

## Fix

When version 7 becomes active, each perpetual with fewer than three feeds takes only closing orders until it has three. Two feeds still move its index, and [a lone one does not](M12-one-wrong-feed-of-three.md#a-lone-feed-from-an-earlier-release). Fewer feeds that are declared later can only have passed a front end under `--fault-injection`, and are allowed for tests.

## Cost

A venue for tests that is upgraded must declare its lone feeds again.

## Test

`IntoVersionSevenTest.aBookWithTooFewFeedsTakesOnlyClosingOrdersUntilItHasThree`.
