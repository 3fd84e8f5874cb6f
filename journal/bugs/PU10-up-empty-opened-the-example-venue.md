# PU10: `up --empty` opened the example venue

Status: fixed.

Found by: an outside test as a new user, at f7269d1f2.

## How it showed

After the README's first command, the guide's `up --empty` started the example venue again, and its next step failed.

## Cause

`up` dropped the options for a new cluster with no message if one existed.

## Fix

It names each option that has had no effect, and says how to get a new cluster. The guide says so too.

## Test

`UpAgainTest.upWaitsForPricesFromAFeedThatOutlivedTheNodes`.

## Cost

None.
