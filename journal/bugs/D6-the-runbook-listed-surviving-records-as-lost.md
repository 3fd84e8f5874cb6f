# D6, S21: The runbook for lost disks had the operator settle by hand records that survived

Status: fixed.

## How it showed

A deposit was listed as lost, and was in the history after the override. Settled by hand, it would have been paid twice.

## Cause

The runbook took the end of history from the survivor's stream files, which end before its Raft log.

## Fix

A waiting sequencer reports `log_ends_at`, the number at which its log would end, and says itself whether a relay holds more. What a relay holds is put back. Anything else is listed after the override, as the difference between the old history and the new.

## Test

`RelayAheadTest.whatTheSurvivorsLogHoldsIsNotSaidToBeLostAlthoughItsStreamLacksIt`, which failed before. The reproduction only sees that the runbook has changed.

## Cost

None.
