# WB16: A statement of undone records had no warning

Status: fixed.

Found by: the outside test of the web API and the history, at 24bad843.

## How it showed

After a restore, with the history's node down, `statement` showed an undone deposit and lacked a later one. It exited with 0 and said nothing.

## Cause

The commands compared bare sequence numbers with those of any relay that answered.

## Fix

They hear only relays that have the sequencers' word, and compare timelines first. If those differ, they fetch the venue's table of timelines, and refuse a database with records that were given up. If no relay can be asked, they still answer, as the manual promises, and say that they could not check.

## Test

`UnmarkedHistoryTest`, which failed before.

## Cost

None.
