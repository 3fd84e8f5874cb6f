# X23: A poisoned login could not be rejected

Status: fixed.

Found by: the work that [journal 227](../227-a-way-past-a-poisoned-record.md) describes.

## How it showed

If the core threw at a login, a logout or the start of a timeline, trading halted and `reject-record` refused.

## Cause

The sequencers have acted on such a record, so the core cannot pass over it as it does over a request.

## Fix

From cluster version 5, a rejected record of those kinds does its bookkeeping, and leaves all orders alone. A login or a logout cancels nothing. A timeline ends no timer, moves no expiry and notes no end of requests.

Queueing the cancels for later ticks was weighed, but the same bug would then poison every tick. A throw in the bookkeeping itself still needs a mended binary, since without it the core and the sequencers would disagree on who is logged in.

## Test

`PoisonedRecordTest.tradingResumesAfterARejectedLoginLogoutAndTimeline`, on real processes with planted bugs.

## Cost

The operator must cancel what such a record would have, as the runbook says.
