# X36: Liquidation waits for bids

Status: open.

Found by: the work that [journal 650](../650-liquidation-waits-for-bids.md) describes.

## How it showed

In a steep fall, accounts waited 2 to 5 s.

## Cause

An account is deleveraged only once it is below half of its margin.

## Fix

None can exist that keeps the other promises. A position closes only if somebody takes it, and while no order is near the mark there are three who could be made to.

| Who takes it | What that breaks |
|---|---|
| Orders further from the mark | The account gives away more than its margin, so the fund's loss has no bound |
| Holders of the other side, at once | They lose positions for an account that can still pay its own way, although the rules promise deleveraging only below half of the margin |
| The fund | It then holds the falling position itself, and its loss has no bound either |

The wait itself costs nobody else anything, since deleveraging begins while half of the margin is left.

## Test

`KeepingUpTest.evenAnAccountThatIsNotUrgentWaitsOnlyASecondForBids` is expected to fail.
