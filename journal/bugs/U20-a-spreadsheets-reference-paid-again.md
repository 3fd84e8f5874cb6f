# U20: A reference that a spreadsheet had changed paid again

Status: partly fixed. A formula is refused from cluster version 7. Other references that a spreadsheet has turned into quite another one are new transfers, as [the manual](../../docs/venue.md) says.

Found by: the check of the promises ([journal 300](../300-the-check-of-release-0-3-0.md)).

## How it showed

After a deposit under `4711`, the same deposit under `4.711E+03` was credited too. So was one under `2027010800004710` after `2027010800004711`.

## Cause

A spreadsheet takes a reference of digits for a number. It saves a long one with an exponent, and keeps only 15 digits of it. Neither form has the skeleton of the original.

## Fix

The core refuses a number with an exponent. Expanding it would not do, since `2.02701E+15` has lost the digits that tell transfers apart.

The core also remembers a long number in its cut form. We did not cut the skeleton itself, since a bank's consecutive references would then look alike. A rising counter never meets a cut form, which is always the smaller number.

From cluster version 5, the core also works out the days as which a spreadsheet can read a text, and remembers their numbers. So `2027-01-08`, `46395`, `1/8/2027` and `8-Jan-27` all look alike. As with any likeness, only a transfer of the same amount to the same account is held up, and a person decides.
Refusing every reference that looks like a date would have been simpler, but it would stop a program whose references are like `1001-2` at the moment of the upgrade.

## Test

`TransfersTest.aNumberThatASpreadsheetWroteWithAnExponentIsRefused` and `aLongNumberThatASpreadsheetCutToFifteenDigitsIsRefused` failed without the fix, and so did `soIsAReferenceThatASpreadsheetTookForADate`.

## Cost

A reference that can be a date takes up to four more rows of 96 bytes.

## What is left

A spreadsheet works out `+4711-4700` as `11`, and a text that names a cell as whatever that cell holds. It also drops the seconds of a time, and knows the months of every language. The second request then has the same bytes as an honest second payment of that amount.
Whatever refuses all such repeats refuses every second payment of an amount.

That argument was checked again for release 0.6.0, apart from the work on the code. It holds: the venue carries out each reference once, and the reference was changed before the venue saw it.
It used to claim that any text can come back as any other, which goes too far. A spreadsheet changes only what it takes for a number, a date, a time, a truth value or a formula, so the manual now advises a first word such as `wire-`.
The venue could demand such a form, or check digits. That would refuse banks' own references, and every program that uses plain numbers as the manual allows, so we did not.

[BO12](BO12-the-original-of-a-cut-reference-paid-again.md) mended the copy that comes before its original. Still paid twice are a time without its seconds, a month in another language, a year of one digit as in `10-5-7`, a copy of over 17 digits that was rounded up and comes after its original, and an original that comes by the API after its copy.

From cluster version 7 the core refuses a formula as a reference, so its result has no original to repeat. It refuses only what a spreadsheet can work out, so random IDs that begin with a hyphen still pass. `TransfersTest.soIsOneThatItTookForAFormula` failed without that.
