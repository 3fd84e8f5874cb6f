# KB2: Mended damage at a relay refused an override

Status: fixed.

Found by: the outside test of the mends of the sequencers.

## How it showed

An empty sequencer refused an override for records in a relay's `stream-damaged/`, although the best log and that relay's stream both had them.

## Cause

The fix of [SE4](SE4-override-passed-over-salvaged-records.md) compared them with the member's own log.

## Fix

They count only beyond both the best log and the relay's stream.

## Test

`SilentRelayTest.butNeedNotNameItIfTheBestLogHasThem`.

## Cost

None.
