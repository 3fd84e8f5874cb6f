# P24: In an overload, queries were refused for seconds on end

Status: fixed.

Found by: the outsider.

## How it showed

In the outsider's `overload`, queries had no answer for 5.4 s in [run 134](../200-the-promises-checked-after-the-fixes.md#every-run), and for 3.8 s in run 137. Its askers want the newest outcome that any trader has had. They were refused 24 and 18 times. No answer was wrong.

## Cause

Admission lets the risk replicas stay 0.5 to 1 s behind in an overload ([C2](C2-risk-replicas-fall-behind.md)), but a front end refused a query that had waited for 500 ms. The client went to the other front end, which has the same replicas, and asked for a newer number.
So it had no answer for as long as the lag was over half a second, though each query could have had one within 2 s.

That limit is older than the fixes of O7 and C2 that were suspected, which we did not bisect. The risk replicas' heap collections, of 1.1 to 2.6 s on a fifth of a processor, add to the lag. But run 137's first wait came before any.

## Fix

A front end that hears its replicas lets a query wait for 2 s. It refuses after 500 ms only if it hears none, since only then can another do better.

## Test

`RiskTest.aQueryWaitsForReplicasThatNoOtherFrontEndCouldBetter`, which failed before. In the outsider's next `overload`, run 160, no query waited over 1.6 s, with both collections in the flood as before. That is one run.
Another, on five processors that were shared with other work, was late in everything before any flood, and had queries wait 3.9 s.

## Cost

A query for a number that does not come holds its connection for 2 s. Replicas that are over 2 s behind still answer nothing, which is what is open of C2.
