# SE3: After an override or a promotion, the member with the best log was not elected

Status: fixed.

Found by: a test that forces the races of a promotion.

## How it showed

One member was promoted while its peers could not stand. Nobody led for a minute, in which it lost over a hundred elections.

## Cause

It may stand only beyond the recovery's term. It got there only as a leader, or when a peer named that term, and otherwise climbed one term at a time.

## Fix

A member that is trusted goes to that term at once.

## Test

`EarlyLeaderTest.oneThatHasToOutrankLostDisksIsElectedAlthoughNoPeerStands`.

## Cost

None.
