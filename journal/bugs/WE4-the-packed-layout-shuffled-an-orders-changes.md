# WE4: The packed layout shuffled an order's changes

Status: fixed.

Found by: an outside test of the web API, at f7269d1f2.

## How it showed

Nine stops each reduced an offer in one record. With PostgreSQL the history gave it one of the quantities in between.

## Cause

The nine rows were equal under the sort, and packs are not read in the order of their writing.

## Fix

The venue only reduces an order, so they are sorted by falling quantity, as in [WE1](WE1-a-filled-stop-loss-stayed-open-in-the-history.md).

## Test

`PackedLayoutTest.anOrderEndsAsTheLastOfOneRecordsEventsLeftIt`, on SQLite and on the packed layout.

## Cost

None.
