# TA5: A roll changed a FIX report that had been sent

Status: fixed. It was in no release.

Found by: an outside test of the roll from 0.5.0, under load.

## How it showed

A front end of 0.5.0 sent a triggered stop's report without tag 378. A new front end resent the same number with that tag.

## Cause

The tag was written for a report of any cluster version.

## Fix

Only a report that was made under version 6 has it. If the venue then goes back to 0.5.0, that release resends such a report without the tag, as it does without any field that it does not know.

## Test

`TraderReportTest`, which failed without the fix.
