# TR2: An outage of the witnesses used up a tag's two minutes

Status: fixed.

Found by: the second outside check of the record.

## How it showed

Two witnesses were down for 130 s. A web client repeated one order all that time, and it was filled twice.

## Cause

The sequence went on while no output was certified, so the tag was forgotten before its order had an answer.

## Fix

That of [RC7](RC7-a-resend-after-two-minutes-filled-again.md). A repeat that is rejected takes no tag, so it pushes none out.

## Test

`TagsTest.underVersionFiveAStalledSessionsTagOutlastsAnyTimeAndItsAccountsOtherOrders`.
