# UP2: A migration could not be undone once the history node had been added

Status: fixed.

Found by: the outside test of upgrades.

## How it showed

`migrate --undo --lose-new-records` failed with "history-1 has no old files to go back to".

## Cause

The undo took its nodes from the new cluster file.

## Fix

It takes them from the old one, which is what the old release will run. So it also switches back a node that has been removed from the file since. A node that has had an empty disk is still refused, since it cannot be told from one whose old files were deleted, and the message now says what to do.

## Test

`MigrationFaultsTest.goingBackPassesOverANodeThatWasAddedAndIncludesOneThatWasRemoved`, which failed without the fix.

## Cost

None.
