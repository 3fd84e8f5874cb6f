# BC3: The advice for a long reference paid twice

Status: fixed.

Found by: the outside test of the core's mends.

## How it showed

The refusal of [RC5](RC5-a-long-reference-paid-twice.md) said to give the reference's number instead. `withdraw --reference` with that number paid again.

## Cause

Most such numbers have 19 digits. Commands send references as text, and only a text of up to 18 digits stands for its own number.

## Fix

The message says to look the number up with `meridian reference --number`, and to use a shorter reference only if that finds nothing.

## Test

`ReferencesTest.andTheAdviceIsToLookThatNumberUp`, which failed without the fix. The script that showed it follows the old advice, and was not run again.

## Cost

None.
