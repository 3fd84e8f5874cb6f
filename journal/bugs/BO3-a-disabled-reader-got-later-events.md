# BO3: A disabled session's waiting reader got later events

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

A reader that was waiting when its session was disabled got a deposit from 5 s later.

## Cause

The password was checked only before the wait.

## Fix

It is checked again before a page is given, by a query that must reflect the page's last record.

## Cost

One more query for each page.

## Test

`BackOfficeGuardsTest.aReaderThatWaitsGetsNothingFromAfterItsSessionIsDisabled`.
