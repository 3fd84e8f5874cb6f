# FY3: A repeat that only an absent archive has is gap-filled

Status: fixed, from cluster version 6.

Found by: a review of resends, as a lead.

## How it showed

Only in a test. An engine rejected a report and left before the repeat came. When it returned, one archive no longer had the repeat, and the other was away. The engine got a gap fill in its place.
Within the retention period that takes two faults, since the first archive must have lost output. The firm sees a hole in its report numbers, and can fetch the report once the other archive is back.

## Cause

`sinceLastReport` counts a repeat as a session message, so `ExpiredNumbers` finds nothing to wait for.

## Fix

Waiting in every such case would leave a quiet firm without drop copy while one node is down, which was FD2. So the core keeps each session's last repeat, and names it in the answer to a Logon. A resend that begins at or before that waits for an absent archive.

Counting a repeat as a report in `sinceLastReport` was tried first, since it needs no state. It stopped engines, and even the library, at a repeat that had simply expired.

## Test

`DropCopyTest.andSoIsARepeat`, which was expected to fail.
