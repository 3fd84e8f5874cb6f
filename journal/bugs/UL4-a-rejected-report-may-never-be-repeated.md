# UL4: A FIX report that the engine rejected may never be repeated

Status: open.

Found by: a review of what the manual and the journal admitted.

## How it showed

It has not been run. By [journal 890](../890-fix-delivery-by-receipts.md), the report is not repeated if the front end cannot reach the sequence for a second and then dies, or if the session logged on before version 6 and has no receipt yet.

## Cause

Nothing in the sequence then says that the report was not taken.

## Fix

There is none yet, and none was tried.

## Test

There is none yet.
