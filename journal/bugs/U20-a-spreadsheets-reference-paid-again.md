# U20: A reference that a spreadsheet had changed paid again

Status: partly fixed. A transfer is paid again if a spreadsheet has turned its reference into other text, such as a date.

Found by: the check of the promises ([journal 300](../300-the-check-of-release-0-3-0.md)).

## How it showed

After a deposit under `4711`, the same deposit under `4.711E+03` was credited too. So was one under `2027010800004710` after `2027010800004711`.

## Cause

A spreadsheet takes a reference of digits for a number. It saves a long one with an exponent, and keeps only 15 digits of it. Neither form has the skeleton of the original.

## Fix

The core refuses a number with an exponent. Expanding it would not do, since `2.02701E+15` has lost the digits that tell transfers apart.

The core also remembers a long number in its cut form. We did not cut the skeleton itself, since a bank's consecutive references would then look alike. A rising counter never meets a cut form, which is always the smaller number.

## Test

`TransfersTest.aNumberThatASpreadsheetWroteWithAnExponentIsRefused` and `aLongNumberThatASpreadsheetCutToFifteenDigitsIsRefused` failed without the fix.

## Limit

A reference that has become other digits or words is a new one, and no rule can mend that. A spreadsheet saves `2027-01-08` as `46395`, `1/8/2027` or `08.01.27`, by its locale and the cell's format. The first is also the next number of an honest counter, and the second another operator's 1 August.
Those send the same bytes, so whatever refuses the repeat refuses a real payment. `TransfersTest.soIsAReferenceThatASpreadsheetTookForADate` is expected to fail.
