# C5: With two of three witnesses out at once, trading stops until one has caught up

Status: partly fixed.

Found by: running the workloads at full size, at c2afe8e.

## How it showed

Two faults in a row stopped all trading for 5 to 10 s.

## Cause

No output may be released without a majority of witnesses. Up to 4 s of that time was R13, and R12 could add a rebuild.

## Fix

R12 and R13 are fixed. What is left is the time to load and replay, which cannot be bounded by 2 s for a large state. Releasing output on one witness's word would break a stronger promise. A venue that must ride out two such faults needs five witnesses.

## Why no fix is possible with three witnesses

No client may hear what a majority of the witnesses has not computed. With two of three out, one has computed it. That one cannot tell a right state from one in which it misread an order, so whatever lets it speak alone
also lets it tell a client a wrong fill. Nor can it appoint other replicas as witnesses: a change needs the old majority, or a wrong witness could choose its own judges. Orders cannot be rejected instead, since a rejection is an outcome too.
So the wait is the time that a second witness needs to get a state, which grows with the state.

The compact layout has five cores already. Giving the two risk replicas the role `matching`, and naming them with `meridian witness --add`, rides out any two faults. It is not the default, because a risk replica stops to save,
and orders would then wait for the third fastest of five and not the second of three.

## Test

`ReplicaReturnTest.withTheRiskReplicasAsWitnessesOutputGoesOnWhileTwoReplay` shows that remedy.
`ReplicaReturnTest.outputGoesOnWhileTwoWitnessesReplay` is expected to fail.
On real processes, with five sequencers, five witnesses and 5,000 orders a second, two witnesses were killed at once. In three tries a second trader's longest wait was 0.24 s.

## Cost

None.

## Still open

While two of the three witnesses are down or replaying, no outcome is released until one of them has caught up, which can take far longer than 2 s. Five witnesses ride that out. Test: `ReplicaReturnTest.outputGoesOnWhileTwoWitnessesReplay`.
