# BO5: With an account 999999, lost numbers were given again

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

After a restore, 5 of 300 sign-ups got the number of a lost customer, although staff had named the highest.

## Cause

Once the last number was taken, new ones were drawn at random from all. The number that staff had named was not kept.

## Fix

Numbers now always rise. If the last is taken, a search finds the end of the run of taken ones. It begins at the account of the key that marks the loss, which is above the number that was named. Naming a higher one makes another such key.

## Cost

A venue that has already given out random numbers has few left above its highest, should it lose records.

## Test

`BackOfficeAfterALossTest.aServerThatLivesThroughItUsesNothingThatItHasReadBefore` and `AccountNumbersTest`.
