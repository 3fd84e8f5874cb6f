# UQ1: `snapshot --await-history` did not wait for a late history

Status: fixed.

Found by: a test of upgrades on real processes.

## How it showed

The command succeeded while the history was still before a rollback, and the node could then not start on the older release.

## Cause

It waited only for a history that was ready, which one is not from 10 s behind.

## Fix

It waits for every history that answers, and warns of one that does not.

## Test

`CommandRacesTest.theSnapshotOfARollWaitsForAHistoryThatIsBehind`.

## Cost

A roll after a switch now stops for a history that runs but cannot write.
