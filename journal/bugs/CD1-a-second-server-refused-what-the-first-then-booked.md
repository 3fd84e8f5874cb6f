# CD1: A second server refused a deposit that the first then booked

Status: fixed, before any release had it.

Found by: a model's test of the fix for [BO12](BO12-the-original-of-a-cut-reference-paid-again.md).

## How it showed

A program's references came from a counter of 16 digits. One server stalled with a deposit, and another refused its repeat as a spreadsheet's original. The program booked it under a new reference, as the message said, and the first server then booked it too.

## Cause

The API passed over earlier transfers of its own session. A program has a session for each server, so the servers disagreed.

## Fix

The API no longer makes that check.

## Cost

As in 0.6.0, the API books an original whose cut copy has been loaded from a file.

## Test

`BackOfficeTest.theOriginalOfAReferenceThatASpreadsheetHasCutPaysNothingMore`.
