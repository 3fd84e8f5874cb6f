# BO12: The original of a reference that a spreadsheet had cut paid again

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

A spreadsheet's copy of a file was loaded, with zeros after the fifteenth digit of each reference. The bank's own file then booked every transfer again.

## Cause

The core remembers a long number's cut form, but never looks for a transfer that was booked under one. If it did, it would refuse a counter's 4711 after its 4710.

## Fix

Files and commands look for it themselves (`SpreadsheetCopies`), and a file passes over its own rows. The same check covers rounding to 15 digits, and `1001.10` for `1001.1`.

The API has no such check, since it paid twice with one ([CD1](CD1-a-second-server-refused-what-the-first-then-booked.md)). Nor has a program that speaks the protocol itself. The rest is in [U20](U20-a-spreadsheets-reference-paid-again.md).

## Cost

Up to two queries for a deposit whose reference has over 15 digits, or 5 or 50 if it may be a rounded one of 16 or 17. A fraction takes up to four, and a withdrawal twice as many. Two equal transfers to one account whose long numbers differ only after the fifteenth digit are held up, if the first ends in zeros and they come from different files or commands.

## Test

`BackOfficeTest.theOriginalOfAReferenceThatASpreadsheetHasCutPaysNothingMore` and `SpreadsheetCopiesTest`.
