# R33: A front end that outlived given-up records joined two histories

Status: fixed.

Found by: reading the code after timelines were added.

## How it showed

A front end had passed on records beyond the last that survived. It took the new timeline's first records for second copies, and with them the notice that closes every connection.
Once the new branch had passed its position, its clients got that branch's output on their old connections, with no error. Only a step in a runbook prevented it.

## Cause

A front end knew its place by a sequence number alone.

## Fix

Each batch of output names the timeline of its last record, and where and when that began. A front end halts at a batch that is neither of its own timeline, nor of one that begins after its position, nor of an earlier one.

Starting afresh in place would have meant finding every cache and counter that assumes that numbers only grow, in four kinds of front end. A restart empties them all, and replicas already halt in the same case.

## Test

`ReplicaPairTest.aFrontEndThatOutlivesGivenUpRecordsHaltsAndPassesOnNothingOfTheNewBranch`. The test beside it shows that a timeline which loses nothing halts nobody.

## Cost

24 bytes in each batch. While replicas of both branches are running, a front end that hears both keeps halting.
