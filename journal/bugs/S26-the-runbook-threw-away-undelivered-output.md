# S26: The runbook for records that are lost for good threw away all undelivered output

Status: fixed.

Found by: a model that followed the runbooks.

## How it showed

In following it. Step 4 left out every file with a number beyond S in its name. That was all twelve `.undelivered` files of each snapshotter, although their records were well before S.

## Cause

Those files came after the runbook was written, and their names end with a time in seconds.

## Fix

The step gives a command that takes out the right files.

A review found that the step also gave snapshots back to the snapshotters alone. In the compact layout the two machines that take a majority of the sequencers with them can be the snapshotters' too.
The last snapshot was then among the directories that had been moved aside, and no replica could start. Every replica now gets its snapshots back.

## Test

`LostRecordsRunbookTest` takes the command from the runbook and runs it on names that the code has made. It fails if the command goes by every number in a name. Both forms of the step were [followed on a cluster](../193-following-the-runbooks.md#a-second-pass).

## Cost

None.
