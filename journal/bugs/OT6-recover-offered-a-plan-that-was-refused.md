# OT6: `recover` offered a plan that the sequencers refused

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

After the loss of a site and of a sequencer's disk, the plan was an override, whose confirmation failed.

## Cause

The planner counted the empty sequencer towards a majority, and the guard did not.

## Fix

Each sequencer reports, as `recovery_needs`, the silent members without which it would refuse. The guard's own function gives that. If any has such a need, the plan is a promotion where one site can be promoted, and otherwise the command names whom to start.

The first fix asked only the sequencer with the best log, and the case showed again. That one had heard the lost site earlier, and the empty one had not.

## Test

`PlannerTest.aMajorityWhoseOverrideWouldBeRefusedIsPromotedInstead` and `oneSiteIsShownNoPlanThatItsSequencersWouldRefuse`.

## Cost

None.
