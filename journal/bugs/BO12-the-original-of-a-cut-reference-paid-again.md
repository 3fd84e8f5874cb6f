# BO12: The original of a reference that a spreadsheet had cut paid again

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

A spreadsheet's copy of a file was loaded, with zeros after the fifteenth digit of each reference. The bank's own file then booked every transfer again.

## Cause

The core remembers a long number's cut form, but never looks for a transfer that was booked under one. If it did, it would refuse a counter's 4711 after its 4710.

## Fix

The sender looks, since it can tell those cases apart (`SpreadsheetCopies`). A file passes over earlier transfers that are its own rows, and the API over those of its own session. The same check covers rounding to 15 digits, and `1001.10` for `1001.1`.

A program that speaks the protocol itself has no such check. The rest is in [U20](U20-a-spreadsheets-reference-paid-again.md).

## Cost

Up to two queries for a transfer whose reference has over 15 digits, and up to four for one with a fraction. Two equal transfers to one account whose long numbers differ only after the fifteenth digit are held up, if the first ends in zeros and they come from different files or sessions.

## Test

`BackOfficeTest.theOriginalOfAReferenceThatASpreadsheetHasCutPaysNothingMore` and `SpreadsheetCopiesTest`.
