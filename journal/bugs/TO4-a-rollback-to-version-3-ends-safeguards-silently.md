# TO4: Going back to cluster version 3 ends protections and timers silently

Status: partly fixed. A program that sends `SetVersion` itself can still end them silently.

Found by: the second outside test of the operator's tools.

## How it showed

A maker with no open order had a protection and a timer. The operator went back to version 3, and activated 4 again. The maker was told nothing, and its next orders were unguarded.

## Cause

Version 3 can hold neither, and the rules clear both with no output.

## Fix

`cluster-version --roll-back` refuses to go to version 3 while an account that is not blocked has a protection or a timer, and names those accounts. So each maker has either turned its safeguard off itself, or cannot trade until an operator lifts the block. No maker can hold a rollback up.

The core cannot do that, or tell anybody. Those records are executed under versions 4 and 3, whose results are released, and which replicas of release 0.4.0 may be computing alongside. Version 3 also has no state in which to remember who had a safeguard.
So the check is lacking for a program that sends the requests itself, while the replica that is asked runs 0.4.0, and for a safeguard that is first set in the last second.

It concerns only a venue whose final version is still 3. Going back from version 5 keeps both.

## Test

`MigrationTest.aClusterThatWasKilledUnderLoadGoesOnWithAllThatItHadAcknowledged` has the refusal, and `TimeLimitsTest.theOperatorCanSeeWhoWouldGoOnTradingWithoutASafeguard` the list. `aRollbackTellsTheOwnerOfAProtection` is expected to fail.

## Cost

Such a rollback takes 1.5 s longer, and needs a step for each maker. While version 4 is active and not final, each replica lists the protections and timers once a second.
