# CR4: A stop that was refused still cancelled other orders

Status: fixed.

Found by: reading the core, and then a test.

## How it showed

A stop-loss whose limit had fallen outside the band was triggered. The account's orders to take profit were cancelled to make way, and then the stop was refused, which left the position with no order at all.

## Cause

The other orders went before the stop was checked, since risk judges it differently without them.

## Fix

From cluster version 5 they are only set aside for the checks (`DisplacedOrders`), and are cancelled if those pass. Checking just the terms first would have missed a refusal for margin. Checking margin beside them would have refused stops that can pass.

## Test

`StopsTest.aStopThatIsRefusedDisplacesNothing`.

## Cost

Each displaced order is visited three times instead of once.

## A later lead

An outside test saw a `ReduceOnly` cancel just before a stop that was then refused. Under version 5 a release cancels nothing before its checks. But a stop that passes trims after its own `OrderTriggered`, and the next stop of that record may be refused.
`StopsTest.aCancelJustBeforeARefusalIsForTheStopBeforeIt` gives those very responses. The record of the outside test was not at hand, so this is the likely cause, and no other was found.
