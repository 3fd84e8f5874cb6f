# KR2: A stop that is refused still cancels its partner

Status: open.

Found by: the outside test of the mended rules, at 67b4c7bc.

## How it showed

A stop-limit was paired with an order to take profit. When it triggered it got `OutsidePriceBand`, but its partner had already gone with `PairedOrder`, which left the position with no order. The trader is told of both.

## Cause

`StopReleases` cancels the partner before the checks, so that the stop can use what the partner held. The fix of [CR4](CR4-a-refused-stop-cancelled-other-orders.md) covered only the other orders.

## Fix

None has been built yet, and these two were only reasoned through.

- Checking the band before the partner goes would mend this case, but not a refusal for funds or margin.
- The whole fix sets the partner aside in `DisplacedOrders`, under a new rule. A partner may be waiting or be a spot order, which that class does not handle. It must be left out of the searches that make way, and of the counts of open orders and of memory, and its cancel can remove the holding that the stop has in hand. The reference model and the check of pairs in `testing/outsider` must change with it.

Until then, place the order to take profit again after a `TriggerRefused`, or leave two reduce-only orders unpaired.

## Test

`StopsTest.aStopThatIsRefusedLeavesItsPartner` is expected to fail.
