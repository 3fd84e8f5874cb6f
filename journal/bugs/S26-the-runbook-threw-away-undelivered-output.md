# S26: The runbook for records that are lost for good threw away all undelivered output

Status: fixed.

## How it showed

In following it. Step 4 left out every file with a number beyond S in its name. That was all twelve `.undelivered` files of each snapshotter, although their records were well before S.

## Cause

Those files came after the runbook was written, and their names end with a time in seconds.

## Fix

The step says which number to go by.

## Test

None, since only the text has changed. The corrected step was checked against the names of that run's files, and not followed again on a cluster.

## Cost

None.
