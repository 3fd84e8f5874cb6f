# CG3: An amendment looked for an order that had not been sent yet

Status: fixed.

Found by: a tester who read the change that lets pipelined REST orders overlap. `/v5/trade` had the same code in 0.6.0.

## How it showed

A client sent three requests at once: an amendment of stop A that repeated its `triggerDirection`, a new stop B, and an amendment of B with the opposite direction. The last was answered with 0, and B kept its direction. One by one it is refused with 10001.

## Cause

An amendment that names a direction or a source looks its order up, and an order that is not found is left to the venue. The look-up of B began at once, while B still waited behind the look-up of A.

## Fix

A look-up begins only once every earlier order of its connection has been sent (`OrderLine`). Its second counts from the request's arrival, so a cancel behind several is still in time.

## Test

`OrderLineTest.anAmendmentLooksItsOrderUpOnlyOnceThatHasBeenSent`, which failed without the fix.

## Cost

None, unless an order waits for a query.
