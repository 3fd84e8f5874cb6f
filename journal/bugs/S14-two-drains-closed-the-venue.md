# S14: Two `drain` commands at once closed the venue, and left it closed

Status: partly fixed.

## How it showed

Both front ends were drained, both commands then failed, and nobody could log in. Two witnesses could likewise both be called ready to stop.

## Cause

`drain` looked and then acted, and left no trace that another command could see. It never took its step back.

## Fix

`drain` first leaves a claim on its node, and then looks at the others, counting no claimed node as ready (`StopClaims`). Of two commands, at least one sees the other's claim, withdraws its own and tries again after a random pause. The claim lasts until the node restarts or `--undo` is given, so it also covers the time between the command and the stop. A `drain` that fails puts its node back in service. A lease in the sequence was not used, since `drain` must work without a quorum, and a lease can run out before the node is stopped.

## Test

`MaintenanceTest.aWitnessThatWasToldItMayStopIsNotCountedOn` and `ofTwoFrontEndsDrainedAtOnceOneStaysOpen`, seen to fail first. The reproduction says "gone".

## Cost

A node that was drained and never restarted holds up other maintenance until `drain --undo`; the refusal says so. `ready-to-stop` only looks, so it does not replace `drain`.

## Still open

`drain` can leave no claim on a node that does not answer. If that node comes back before it is stopped, a second `drain` counts on it, and stopping both can halt trading until one returns. `MaintenanceTest.aWitnessThatWasSilentWhenToldItMayStopIsNotCountedOnEither`
