# R10: A front end kept a dead link for ever, and never found the replica that had come back

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed
One replica of a role was down. The other's machine was reset without closing its connections. Ten minutes after its return the front end had not dialled it.

## Cause
The foremost link is never given up, and the other place was not allowed to dial the same replica.

## Fix
The other place may dial a replica whose link has been silent for a second. The old link stays open meanwhile, so a replica that was merely paused continues it with no gap. Whichever of the two turns out needless is then replaced.

## Test
`ReplicaPairTest.theOnlyReplicaIsFoundAgainAfterAResetThatClosedNoConnection`, which failed before, and `aLongPauseOfTheOnlyReplicaCostsNoOutput`. The reproduction says "gone".

## Cost
None.
