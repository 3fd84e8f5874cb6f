# F20: While market data lagged, a new listing was refused as unknown

Status: partly fixed.

Found by: a tester of the client library, on real processes.

## How it showed

Both `marketdata` replicas were paused for 0.6 s. An operator listed a book, and a subscriber who then asked for its snapshot got `UnknownInstrument`, which the library takes as final.

## Cause

A front end believed that a book was not listed however far behind its replicas were.

## Fix

A subscription to a book that the front end has not heard of waits until the output has come up to the time of the request. The front end takes that time from the promptest output of the last 11 to 22 s (`SupplyWatch`).
It cannot remember for longer, since venue time may leave out an outage. Only a round through the sequence would be exact, and a front end for market data has no right to write there.

## Test

`MarketDataTest.butNotAListingThatTheReplicasHaveYetToComeTo`, which failed before in both views.

## Cost

A true refusal takes up to a tick longer, and waits through an outage and for up to 22 s after it. The connection's later requests wait behind it.

## Still open

If both of a front end's `marketdata` replicas have lagged steadily for over 11 s, by too little to count as behind, a book that was listed within that lag can still be refused as unknown: `MarketDataTest.howeverLongTheyHaveLagged`.
