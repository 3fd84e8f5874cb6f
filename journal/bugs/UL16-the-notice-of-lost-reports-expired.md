# UL16: The notice of lost reports expired

Status: fixed from cluster version 7, for programs with names of their own.

Found by: reading release 0.6.0.

## How it showed

A program that shared its session, and came back after the retention period, went on across a loss untold.

## Cause

The notice ended with that period once any program had been told. A request that names an expired report is judged by that notice too.

## Fix

From cluster version 7 the notice does not end for a SenderCompID that has never been told. A name also counts as told once it has named a report that stands, so programs that give tag 17 are never troubled.
Telling every connection for ever was rejected, since a sound program would then void reports that it could not fetch again.

## Test

`RecoveryNoticesTest`.

## Cost

A program that is first set up long after a loss is told of it once. The venue remembers eight names, and a new loss after the retention period takes the place of the old one.
