# CD2: A rounded or held copy paid again

Status: fixed for references of up to 17 digits. The rest belongs to U20.

Found by: a model's test of the fix for [BO12](BO12-the-original-of-a-cut-reference-paid-again.md).

## How it showed

A copy whose reference had been rounded up was booked after its original. So was an original whose cut copy had been held and approved.

## Cause

The core remembers only the cut form, and the check did not look under `hold:`.

## Fix

Files and commands also look under `hold:`, and for the 5 or 50 numbers that round up to a reference. Remembering the rounded form in the core would refuse a counter's 4720 after its 4715.

## Cost

Those queries.

## Test

`BackOfficeTest.theOriginalOfAReferenceThatASpreadsheetHasCutPaysNothingMore`.
