# F20: While market data lagged, a new listing was refused as unknown

Status: partly fixed.

Found by: a tester of the client library, on real processes.

## How it showed

Both `marketdata` replicas were paused for 0.6 s. An operator listed a book, and a subscriber who then asked for its snapshot got `UnknownInstrument`, which the library takes as final.

## Cause

A front end believed that a book was not listed however far behind its replicas were.

## Fix

If a replica says that the book is not listed, the subscription waits until the output has come up to the time of the request, and asks again. The front end takes that time from the promptest output of the last 11 to 22 s (`SupplyWatch`).
It cannot remember for longer, since venue time may leave out an outage. So it allows 1.25 s more, for the steady lag that a replica and its link can have without counting as behind.
Only a round through the sequence would be exact, and a front end for market data has no right to write there.

## Test

`MarketDataTest.butNotAListingThatTheReplicasHaveYetToComeTo`, which failed before in both views, and `howeverLongTheyHaveLagged`, which failed without the allowance.

## Cost

A true refusal takes 1.25 s longer, and waits through an outage and for up to 22 s after it. The connection's later requests wait behind it.

## Still open

If the relays of a front end's `marketdata` replicas have for over 11 s heard of everything about a second late or more, nothing there knows that it is behind. A book that was listed within that lag can then be refused as unknown: `MarketDataTest.evenIfTheirRelaysHearOfEverythingSecondsLate`.
