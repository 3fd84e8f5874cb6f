# C5: With two of three witnesses out at once, trading stops until one has caught up

Status: partly fixed.

## How it showed

Two faults in a row stopped all trading for 5 to 10 s.

## Cause

No output may be released without a majority of witnesses. Up to 4 s of that time was R13, and R12 could add a rebuild.

## Fix

R12 and R13 are fixed. What is left is the time to load and replay, which cannot be bounded by 2 s for a large state. Releasing output on one witness's word would break a stronger promise. A venue that must ride out two such faults needs five witnesses.

## Test

`ReplicaReturnTest.outputGoesOnWhileTwoWitnessesReplay` is expected to fail.

## Cost

None.

## Still open

While two of the three witnesses are down or replaying, no outcome is released until one of them has caught up, which can take far longer than 2 s. Five witnesses ride that out. Test: `ReplicaReturnTest.outputGoesOnWhileTwoWitnessesReplay`.
