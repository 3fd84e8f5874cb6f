# R16: A replica that was behind had no attestations for what it replayed, and overfilled its rings

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed

After a pause its roles were closed, and their history in memory lost. This was nearly all of the simulation's overflows.

## Cause

Relays keep only the newest attestations. The next one could lie a ringful ahead, so the core was not allowed to wait for it.

## Fix

A live replica that is behind asks the witnesses for their chain values where it stands (`ChainInquiry`), and its core waits up to 300 ms for the answers. A replica that is further behind than the 3.6 million values that they keep still closes its roles, since nobody can vouch for that output.

## Test

`ReplicaReturnTest.aReplicaThatWasPausedCatchesUpWithoutLosingOutput`. The reproduction says that the bug is gone.

## Cost

Catching up takes a round trip for each half of a ring.

## Review

The test had been shortened to stay within the chain values that witnesses keep. `aPauseBeyondTheChainValuesThatWitnessesKeepDisturbsNoClient` now covers the longer pause: the replica opens its roles anew, and no client is disconnected or kept waiting.
