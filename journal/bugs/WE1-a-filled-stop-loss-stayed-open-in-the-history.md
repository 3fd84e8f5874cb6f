# WE1: A filled stop-loss stayed open in the history

Status: fixed.

Found by: an outside test of the web API, at f7269d1f2.

## How it showed

One record released a stop and then reduced it. The history showed it with its earlier quantity for good, so after its fill it seemed open and was not found by its ID.

## Cause

A record's events were read in the order of their names, which puts `Replaced` before `Triggered`.

## Fix

They are read in the order in which they must have happened, which follows from the rows themselves. So no stored row was wrong, and none has to be mended. [Journal 1661](../1661-the-order-of-a-records-events.md) says why no column was added.

## Test

`PackedLayoutTest.anOrderEndsAsTheLastOfOneRecordsEventsLeftIt`, on SQLite and on the packed layout.

## Cost

None.
