# BO1: A waiting sign-up got a lost customer's account

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

Sign-ups that were under way at a loss got 201 after the restore, 29 of 32 with the number of a lost customer.

## Cause

A sign-up looked for losses once, waited through the outage, and then acted in the new timeline.

## Fix

A request reads and acts within one timeline, and gets 503 in any other. [Journal 1640](../1640-one-timeline-for-each-request.md) has the design.

## Cost

A request that is under way when a timeline begins must be repeated, even if nothing was lost.

## Test

`BackOfficeAfterALossTest.aServerThatLivesThroughItUsesNothingThatItHasReadBefore` and `OneTimelineTest`.
