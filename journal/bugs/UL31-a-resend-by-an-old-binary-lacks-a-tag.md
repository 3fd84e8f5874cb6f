# UL31: After a rollback to 0.5.0, a resent FIX report lacks tag 378

Status: open.

Found by: a review of what the manual and the journal admitted.

## How it showed

It has not been run. [TA5](TA5-a-roll-changed-a-fix-report.md) admits it.

## Cause

A report is made again for each resend, and the old binary does not know that tag.

## Fix

There is none yet, and none was tried.

## Test

There is none yet.
