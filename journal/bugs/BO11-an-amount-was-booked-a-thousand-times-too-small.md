# BO11: An amount was booked a thousand times too small

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

`2,500.50` without quotes, in a row that left out its last column, was booked as 2. In a file with commas between its cells, `1.500` was booked as 1.50.

## Cause

The extra cell and the missing one cancelled out. A comma between cells was taken to settle the decimal mark.

## Fix

A row is also read with its amount joined to the next cell. If that is a whole row with a valid amount too, it is a bad row. The separator no longer says anything about the mark.

## Cost

A file whose amounts could all be read both ways now needs `--decimal`. A whole amount before a column of numbers may have to be written as `100.00`.

## Test

`SheetsTest.anAmountThatItsCommaHasCutInTwoIsNamed` and `commasBetweenCellsDoNotSayWhatAPointMeans`.
