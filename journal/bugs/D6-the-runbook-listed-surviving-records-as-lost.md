# D6, S21: The runbook for lost disks had the operator settle by hand records that survived

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

A deposit was listed as lost, and was in the history after the override. Settled by hand, it would have been paid twice.

## Cause

The runbook took the end of history from the survivor's stream files, which end before its Raft log.

## Fix

A waiting sequencer reports `log_ends_at`, the number at which its log would end, and says itself whether a relay holds more. What a relay holds is put back. Anything else is listed after the override, as the difference between the old history and the new.

## Test

`RelayAheadTest.whatTheSurvivorsLogHoldsIsNotSaidToBeLostAlthoughItsStreamLacksIt`, which failed before. The reproduction only sees that the runbook has changed.

A review followed the runbook on real processes. With the survivor's stream cut to 164, S was 203, and the deposit at 187 was not listed and survived. With records really lost, the list began at S + 1.
But when the relay was killed just after a deposit was acknowledged, the list lacked that deposit: a relay writes its files every 100 ms, so it needs no power cut to lose its last records. The runbook said that only a power cut does, and so could have told the operator that nothing was lost.
It now says so, and how to tell what the list lacks. With the relay stopped in good order the list was complete. It also has the operator wait for the sequencer's stream before comparing it.

## Cost

None.
