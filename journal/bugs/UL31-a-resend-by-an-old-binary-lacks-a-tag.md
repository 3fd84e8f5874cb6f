# UL31: After a rollback to 0.5.0, a resent FIX report lacks tag 378

Status: gone with release 0.7.0, by reading.

Found by: a review of what the manual and the journal admitted.

## How it showed

It has not been run. [TA5](TA5-a-roll-changed-a-fix-report.md) admits it.

## Cause

A report is made again for each resend, and the old binary does not know that tag.

## Fix

None was needed in this release, whose way back leads to 0.6.0. That writes each report with the same code, so with the same tags. A venue that goes on back to 0.5.0 still has the bug.
