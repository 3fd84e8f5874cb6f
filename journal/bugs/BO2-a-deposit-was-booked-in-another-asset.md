# BO2: After a loss, a deposit was booked in another asset

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

A restore lost the listing of DOGE, and WBTC got its ID. A deposit of 1,000 DOGE then credited 1,000 WBTC.

## Cause

The server kept its listings across timelines.

## Fix

Listings are kept with their timeline, and a change is sent only in that one. `deposit`, `withdraw`, `fund-insurance` and `load-transfers` are tied to their listings in the same way. [Journal 1640](../1640-one-timeline-for-each-request.md) has the design.

## Cost

If a timeline begins between its query and its outcome, `load-transfers` fails, and is safe to run again. The other three read the listings afresh and try once more.

## Test

`BackOfficeAfterALossTest.aServerThatLivesThroughItUsesNothingThatItHasReadBefore`.
