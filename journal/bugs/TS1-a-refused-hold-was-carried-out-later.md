# TS1: A hold that was refused was carried out later

Status: fixed.

Found by: a tester, on real processes.

## How it showed

One server of the back office stalled with a hold unread. The caller repeated it at another, and got 422 for want of funds. Once the funds were free and the first server woke, the money was held, and nobody was going to decide it.

## Cause

A refused transfer does not use up its reference, so nothing stopped a late copy.

## Fix

Before it gives a 422 for a hold, the server closes the reference with a withdrawal of nothing, which is a rule of version 6. If the late copy gets in between, the closing fails and the hold is confirmed instead.

Not starting a change whose caller has hung up would only have narrowed the gap, since a server can stall after that check. A deadline would need the caller's clock.

Other changes keep their keys after a 422. A deposit, a reversal and a bust are meant to be repeated until they succeed, and a cancel ends a withdrawal whose approval was refused.

In the first form of this fix, `meridian reference` succeeded for a closed reference, so a script would have taken a paid withdrawal for booked (TS6). It fails now, and the runbooks repeat holds only after the deposits.

## Test

`BackOfficeTest.aLateCopyOfAHoldThatWasRefusedHoldsNothing` and `TransfersTest.aHoldOfNothingUsesUpItsReferenceUnlessTheRealOneCameFirst`.

## Cost

A refused hold takes a second record, and the memory of one transfer for good. The reference model got the rule from the same hand as the core.
