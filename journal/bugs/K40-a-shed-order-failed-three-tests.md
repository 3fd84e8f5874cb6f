# K40, L13: `AgreementTest` failed when one order was shed, and its workload had been made easier

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

On a busy machine one case failed with `Overloaded`, and two more failed on what it left behind. Its 10,000 orders at once had earlier been cut to waves of 500 for the same reason.

## Cause

The test was wrong: it took any rejection for a fault, although a venue that is short of time may rightly shed. Separately, a snapshotter announced a damaged snapshot before it had set the file aside.

## Fix

`RunningVenue.churn` sends waves of 500, and `flood` the 10,000 at once again. Both place again an order that is rejected for want of time, as a trader would, but only if it has waited for 100 ms, which is the least that the protocol allows. Any other rejection fails them, and the closing mass cancel must still count exactly the orders asked for.
For a while `churn` took no rejection at all again. A review found that this was the wrong test brought back. A case restarts in `finally` what it killed. The event now follows the move.

## Test

`AgreementTest`, and the other users of `churn`.

## Cost

None.
