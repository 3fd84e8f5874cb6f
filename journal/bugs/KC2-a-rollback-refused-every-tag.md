# KC2: After a rollback from version 5, everybody's tagged orders were refused

Status: fixed.

Found by: the outside test of the core's second mends.

## How it showed

One account had taken more tags than version 4 has places for. After the rollback, an account with two tags got `VenueFull`.

## Cause

The fix of [RC7](RC7-a-resend-after-two-minutes-filled-again.md) gave tags more places and more time from the activation, which can be undone.

## Fix

Both wait until version 5 is final.

## Test

`TagsTest.untilVersionFiveIsFinalATagLastsNoLongerThanARollbackCouldBear`.

## Cost

Until then a tag lasts two minutes.
