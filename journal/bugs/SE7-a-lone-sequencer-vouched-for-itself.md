# SE7: A lone sequencer vouched for itself

Status: fixed.

Found by: a full build, in `TimelineTest.aLoneSequencerGoesOnFromACopy`.

## How it showed

The only sequencer of a cluster was started on a copy. It took input without an answer from the relay, and in a term that the lost disk had used too.

## Cause

A member that is not trusted was stopped only when it asked for a vote. A lone voter asks nobody, so it led as soon as its timer ran out, and then took its own word as that of a surviving leader.

## Fix

It stands only once it is trusted, or as a founder. Letting it elect itself and ignoring that was tried too, but a founder's first entry then made its disk count as a lost one. No leader takes input in a term before the recovery's.

## Test

`EarlyLeaderTest.aLoneOneDoesNotVouchForItself`.

## Cost

A lone sequencer now waits for its relays after a reboot, as three do.
