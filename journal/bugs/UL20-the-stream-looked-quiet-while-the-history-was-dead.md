# UL20: The stream looked quiet while the history was dead

Status: fixed.

Found by: a model's list of the bugs that were known but on no list. A script then showed it.

## How it showed

`GET /v1/events` gave 200 and an empty page, 10 s after a deposit at the same server.

## Cause

Nothing compared the history's progress with the venue's.

## Fix

Before an empty page, the server asks for the venue's present record, and waits up to 2 s for the history to reach it. Otherwise it answers 503.

## Cost

An empty page takes one more query, and as long as the history lags.

## Test

`BackOfficeGuardsTest.theStreamDoesNotLookQuietWhileTheHistoryIsDead`.
