# PC12: Ledger IDs depended on the server's locale

Status: fixed.

Found by: a comparison with Bybit's API, at 908eb3d2.

## How it showed

Under an Arabic locale a ledger entry's ID had Arabic digits, so two servers could give one entry two IDs.

## Cause

`%d` follows the JVM's locale. So did every number that a command prints.

## Fix

Every process of the product begins in `Main`, which now sets the root locale. The Java library runs in its user's JVM, and formats no number by a locale.

## Test

`WebAnswersTest.aMachinesLanguageChangesNothingThatACommandPrints`.

## Cost

None.
