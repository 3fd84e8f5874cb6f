# F20: While market data lagged, a new listing was refused as unknown

Status: fixed.

Found by: a model's test of the client library, on real processes.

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

## Review

A test of the second fix, on real processes, found two faults.

**A new session was still refused for good, if its replicas lagged by under a second.** A front end for readers now refuses a login only once it has the output up to the time when it came, and checks it again if the session may have changed.
A desk, whose second check comes after half a second, no longer takes a replica that lags by as much for current.
`LateStreamTest.norANewSessionsPasswordAsWrong`, `norASessionAsDisabledThatHasBeenEnabledAgain` and `LoginTest.aLateRelayDoesNotMakeANewSessionsPasswordWrong` failed before.

**`halt` failed while the risk replicas were over 2 s behind,** since it looks the symbol up by a query. The fix had caused this. A symbol's ID never changes, so commands now ask for those in an answer of any age (`LateStreamTest.unlessItAsksForAnyAge`).
`set-index` does not, since it also tells what the index is. It fails while they are so far behind, and sends nothing.

While a refusal waited, only the nearer replica's word of its lag was heard, and that one may not know it. `LateStreamTest.aWrongLoginIsStillRefusedIfTheNearerReplicaCannotTellItsLag` failed before.
