# UL13: An order that got `VenueFull` could execute when it was resent

Status: fixed, once cluster version 7 is final.

Found by: reading the manual of release 0.6.0.

## How it showed

An account with no place for tags had its rejections called final, but they were forgotten within seconds under a flood. A resend that was signed afresh then executed.

## Cause

Nothing bounds the rate of rejections, so no bounded memory keeps them all for five minutes.

## Fix

Once cluster version 7 is final, a rejection is called final only if it has a place in the queue of five minutes. Any other is still remembered for as long as there is room, but lacks `finalForTag`. The web answers it with 503, and FIX with a BusinessMessageReject.
A repeat that comes when the account has a place again is given one, and is final, so a program that resends until it has a definite answer comes to an end. [Journal 1660](../1660-rejections-that-hold.md) has the other options.

## Test

`TagMemoryTest.atAnyPaceNoOrderExecutesWithinFiveMinutesOfARejectionThatWasCalledFinal` and `aRefusalBecomesFinalWhenItIsRepeatedOnceThereIsAPlace`, and `FixRequestsTest.oneThatTheVenueHasNoRoomToRememberLeavesItsOrderUndecided`.

## Cost

A FIX engine gets a BusinessMessageReject where it got a rejection, but only beyond the documented sizing.
