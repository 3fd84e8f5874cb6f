# R25: A replica that woke from a pause could close its roles before it had heard from the witnesses

Status: fixed.

Found by: the simulation, when the fix for D27 gave its seeds other schedules.

## How it showed

Two milliseconds after waking, a witness said `stopped_serving`, dropped the output that it held and opened its roles anew. The others served meanwhile, and nothing was lost.

## Cause

Its own pause counted as time without agreement. If its core half filled the ring before a newer attestation had come, the witnesses seemed to have been silent for all that time.

## Fix

For 100 ms after a pause of its own of over a second, a replica does not count as stalled (`Agreement`).

## Test

`ReplicaReturnTest.aReplicaThatWasPausedCatchesUpWithoutLosingOutput`, whose third seed failed without the fix. Whether a seed meets the race depends on its schedule.

## Cost

A replica that wakes to find the witnesses gone says so 100 ms later.
