# S38: `drain` broke a quorum if a dead member was not in the cluster file

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

One of four witnesses was dead, and had been taken out of the cluster file. `drain` said that another could stop, and all output stopped until it was back. The same went for sequencers.

## Cause

The majority was taken of those members that the file lists.

## Fix

It is taken of all that the replicas or the leader name, and the refusal says how many the file lacks. To remove such a witness, put it back in the file that the command reads.

## Test

`StopSafetyTest.aWitnessThatIsNotInTheClusterFileStillHasItsVote` and `andSoHasASequencer`, seen to fail first.

## Cost

None.
