# F20: While market data lagged, a new listing was refused as unknown

Status: fixed.

Found by: a tester of the client library, on real processes.

## How it showed

Both `marketdata` replicas were paused for 0.6 s. An operator listed a book, and a subscriber who then asked for its snapshot got `UnknownInstrument`, which the library takes as final.

## Cause

A front end believed that a book was not listed however far behind its replicas were.

## Fix

If a replica says that the book is not listed, the subscription waits until the output has come up to the time of the request, and asks again.

At first the front end took that time from the promptest output of the last 11 to 22 s, and allowed 1.25 s more. That failed where the relays had long heard of everything late. Only a round through the sequence shows such a lag,
and a front end for market data has no right to write there. But every replica announces itself each second. It now times that, and tells its front ends [how old its output is](../../docs/front-ends.md#how-old-the-output-is), so the guess has gone.
The same figure keeps queries from being answered from an old state ([C2](C2-risk-replicas-fall-behind.md)), and a new session from being refused for good.

## Test

`MarketDataTest.butNotAListingThatTheReplicasHaveYetToComeTo`, which failed before in both views, `howeverLongTheyHaveLagged` and `evenIfTheirRelaysHearOfEverythingSecondsLate`. Their replicas are told their lag.
In `LateStreamTest.aNewListingIsNotRefusedAsUnknown` real ones measure it. That failed before the second fix.

## Cost

A true refusal takes the lag and up to a quarter of a second longer, and waits through an outage. The connection's later requests wait behind it.
A replica that has not reached the sequencers since its start cannot tell its lag, and a front end that has no other does not open.
