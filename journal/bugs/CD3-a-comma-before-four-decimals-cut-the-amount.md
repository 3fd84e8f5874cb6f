# CD3: A comma before four decimals cut the amount

Status: fixed.

Found by: a model's test of the fix for [BO11](BO11-an-amount-was-booked-a-thousand-times-too-small.md).

## How it showed

`1,2534` without quotes stood before the reference, in a row that left out its note. It was booked as 1 under the reference `2534`, and again once the row had been mended.

## Cause

Before a required column, only one or two digits were taken for possible decimals, so that numbered references would pass.

## Fix

Any digits are. They pass only with `--decimal point`, or if another row has both a decimal point and a number in that column.

## Cost

A file whose amounts are all whole, and are followed by a numbered reference and a further column, needs `--decimal point`.

## Test

`SheetsTest.anAmountThatItsCommaHasCutInTwoIsNamed`.
