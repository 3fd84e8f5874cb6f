# RV1: Enrolment ignored full disks

Status: fixed.

Found by: a review of release 0.6.0.

## How it showed

From reading: sequencers with full disks were made voters, and the venue came to depend on them.

## Cause

That of [OT1](OT1-a-move-to-full-disks-cancelled-every-order.md).

## Fix

The same. Newcomers also join with the roomiest first, so that no step depends on a disk that the whole set does not need.

## Test

`EnrolmentTest.butNotWhileItsDisksWouldStopTheVenue` and `DiskOutlookTest.theArbiterJoinsBeforeASiteWhoseDisksAreFull`.

## Cost

A site whose disks are short stays without votes, of which `meridian status` warns.
