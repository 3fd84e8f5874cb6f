# CL6: A withdrawn quote stayed open in its session's FIX reports

Status: fixed.

Found by: the outside test of FIX.

## How it showed

A quote was entered, partly filled and withdrawn. The session's only FIX report was the fill.

## Cause

Reports went with responses, and a mass quote has one response for all its quotes.

## Fix

From cluster version 5, each quote that is entered, reduced or withdrawn has a report.

## Test

`FixRequestsTest.aQuoteIsReportedFromItsEntryToItsWithdrawal`.

## Cost

A mass quote of a session that has ever used FIX makes up to 40 reports.
