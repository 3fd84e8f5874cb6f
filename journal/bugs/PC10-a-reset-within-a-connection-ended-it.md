# PC10: A reset within a FIX connection ended it

Status: fixed.

Found by: a check against the FIX 4.4 standard, at 908eb3d2.

## How it showed

An engine that stayed connected and sent a Logon with ResetSeqNumFlag was logged out for a number that was too low. Cancel-on-disconnect then took its orders.

## Cause

The session layer knew only a Logon that begins a connection.

## Fix

From cluster version 6, a new `TradingSession` takes over the connection and its login for orders. It waits for the outcomes of the earlier requests, and then has the core reset the numbers. Answers that were on their way have no receipt, so they come under the new numbers.

Drop copy refuses every reset, as before.

## Test

`FixOrdersTest.aResetWithinAConnectionKeepsItsOrdersAndLosesNoAnswer`.

## Cost

None.
