# P17: On full processors, traders noticed a replica's pause

Status: open.

Found by: a run of the audit.

## How it showed

In one run of the audit, at five times as much load as processors, 57 requests waited up to 126 ms just after a paused replica was resumed. The calm had 36 ms, and 50 more are allowed. No answer was wrong, and nobody was disconnected.
The audit was itself held up 19 times in that run, for up to 360 ms. A later run passed, with no fix.

## Cause

Not known, and the record was not kept. The likeliest is that every process stalls now and then on such a machine. In the calm a desk takes the first of two copies, and any two witnesses certify, which hides one replica's stall. While another is paused or catching up, nothing does.

## Fix

None. If that is the cause, it takes more witnesses and a third link for each desk.
A third link alone would not help in the compact layout, where the two stalled gateway replicas are also two of the three witnesses, so that nothing is certified for the third to send.
It would also add half to the cost of delivering responses, which is about 1 µs a request ([332](../332-what-each-stage-of-output-costs.md)).

## Test

`ReplicaFaultTest.norDoesOneThatIsResumedAndCatchesUp` finds no such delay from the resumption alone, also for sessions that move meanwhile. `evenIfAnotherStallsForAMomentMeanwhile` is expected to fail. It shows the likely cause, and does not prove that the audit met it.

## Cost

None.

## Still open

On full processors, a replica that is paused or catching up can add about 100 ms to orders, where 50 are promised, probably because the other replicas' short stalls are then no longer hidden: `ReplicaFaultTest.evenIfAnotherStallsForAMomentMeanwhile`.
