# K40, L13: `AgreementTest` failed when one order was shed, and its workload had been made easier

Status: fixed.

## How it showed

On a busy machine one case failed with `Overloaded`, and two more failed on what it left behind. Its 10,000 orders at once had earlier been cut to waves of 500 for the same reason.

## Cause

The test was wrong: it took any rejection for a fault, although a venue that is short of time may rightly shed. Separately, a snapshotter announced a damaged snapshot before it had set the file aside.

## Fix

`RunningVenue.churn` takes no rejection of any kind, and has its waves of 500. Beside it, `flood` sends the 10,000 at once again, and places again those that are rejected for want of time, as a trader would. Any other rejection fails it, and the closing mass cancel must still count exactly the orders asked for. A case restarts in `finally` what it killed. The event now follows the move.

## Test

`AgreementTest`, and the other users of `churn`.

## Cost

None.
