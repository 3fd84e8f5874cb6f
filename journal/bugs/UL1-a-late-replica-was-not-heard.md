# UL1: A replica or a backup that started late was not heard

Status: fixed.

Found by: a review of what the manual and the journal admitted.

## How it showed

Sequencers on old disks listened for 0.4 s. A replica that knew better and started later moved its files aside, and the venue traded on with no alert.

## Cause

Sightings counted only while nobody led.

## Fix

A leader that is told of a record which a cold start dropped begins a timeline with the cause `RecordsGivenUp`, and pages. See [1602](../1602-a-loss-that-is-proved-late.md).

## Test

`OldDisksTest.aReplicaThatStartsAfterTheElectionClosesTheBooks` and `TimelineTest.aSightingThatComesAfterAColdStartBeginsOneThatAdmitsTheLossOnce`.

## Cost

A replica keeps a link to each sequencer for 10 s after it has found a leader. Whatever is traded before the proof comes stands.
