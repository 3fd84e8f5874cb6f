# L8: The simulation's two seconds excused rejections, floods and a replica's return

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. The benchmark's checker was stricter than the simulation.

## Cause

`Waits` timed only outcomes that were not rejections, `Faults` counted a flood as an excuse, and `Simulation` stopped counting disconnections when a replica's fault was undone.

## Fix

Every outcome is timed. A flood is among the faults that come one at a time. Disconnections are counted until the replica has caught up again.

## Test

`SimulationTest`. All three stricter forms held in its 3,600 runs when they were made.

## Cost

None.
