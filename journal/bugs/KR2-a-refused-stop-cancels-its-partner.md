# KR2: A stop that is refused still cancels its partner

Status: fixed.

Found by: the outside test of the mended rules, at 67b4c7bc.

## How it showed

A stop-limit was paired with an order to take profit. When it triggered it got `OutsidePriceBand`, but its partner had already gone with `PairedOrder`, which left the position with no order. The trader is told of both.

## Cause

`StopReleases` cancelled the partner before the checks, so that the stop could use what the partner held. The fix of [CR4](CR4-a-refused-stop-cancelled-other-orders.md) covered only the other orders.

## Fix

From cluster version 5, the partner is set aside in `DisplacedOrders` like the other orders, and is cancelled only once the stop has passed every check. The searches that make way pass over it.
A spot stop takes over the place that its partner kept for a balance, so a full venue refuses no stop that it took before.

Checking only the band before the partner goes would have mended the case that was found, but not a refusal for funds or margin.

The outsider's check of pairs now demands that a refused stop's partner stays, where it demanded that it went.

## Test

`StopsTest.aStopThatIsRefusedLeavesItsPartner` and the two tests after it fail without the fix. `DifferentialTest` must reach the case under version 5.

## Cost

The release of a paired stop changes the partner's hold three times instead of once.
