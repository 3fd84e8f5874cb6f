# S41: `witness --remove` said of any node that it was no longer a witness

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

`witness --remove risk-1` answered "risk-1 is no longer a witness", although it had never been one. An operator who gave the wrong name could take the right one for removed.

## Cause

The command must succeed when it is repeated, and had one sentence for both cases.

## Fix

It still succeeds, and says that the node was not a witness.

## Test

`MaintenanceTest.removingANodeThatIsNoWitnessDoesNotSayThatItWasOne`, seen to fail first.

## Cost

None.
