# RC7: A resend after two minutes was filled again

Status: partly fixed. A resend makes a second order once its tag is two minutes old and is not among [those that its session keeps](../../docs/tags.md#tags).

Found by: the outside test of the whole cluster under faults, and before that as X16.

## How it showed

A web order was sent again with its `orderLinkId` 125 s after it had been filled, and made a second order.

## Cause

The core forgot each tag two minutes after its order had ended.

## Fix

Once cluster version 5 is final, each session's last 4,096 such tags are kept with no limit of time. [Journal 740](../740-keeping-tags-for-a-stalled-client.md) has the options, and the limits that remain.

## Test

`TagsTest.aStalledSessionsTagOutlastsAnyTimeAndItsAccountsOtherOrders` and `whenTheVenueCanKeepNoMoreTheSessionWithMostLosesItsOldest`.

## Cost

A program can no longer use a tag or a ClOrdID again after two minutes. The kept tags take up to 1.6% of a replica's heap.
