# L14: No test on real processes had a damaged response while both replicas served

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. `AgreementTest.aCorruptedResponseIsNeverReplayed` kills the second replica, so that the damaged one is sure to be asked. The other two changes under this ID were as strict as before.

## Cause

With two replicas serving, a test cannot choose which one a front end asks.

## Fix

The outsider's act `retained-output-damaged` damages one serving replica's memory of several sessions' responses, which those sessions keep asking for again. Every copy must be the same, and the replica must be fenced.

## Test

`testing/outsider/run damage`. It is not part of `mvn verify`, where the simulation has this case.

## Cost

None.
