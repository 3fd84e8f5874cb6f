# S31: Two `witness --remove` at once left two witnesses

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

With four witnesses, two operators each removed one at the same time, and both succeeded without `--fewer-than-three`. Two witnesses can outvote nobody, and neither may stop.

## Cause

The command looked at the set and then changed it, and its request did not say what it had seen.

## Fix

`SetWitness` carries the number of witnesses that its sender saw, and the core refuses it if there is another number. The command makes all its checks on that one view of the set.

## Test

`AdmissionTest.ofTwoOperatorsWhoEachSawFourWitnessesOnlyOneRemovesOne`, which was seen to fail without the core's check.

## Cost

One more field in the request, and a change to every rule version. A count does not show that one witness has been swapped for another in between.
