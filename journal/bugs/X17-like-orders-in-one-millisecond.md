# X17: Two like orders that are signed in one millisecond count as one

Status: fixed, with a stated limit. It is no fault of the venue, and [the manual](../../docs/web.md#replays) describes it.

Found by: the design of the web API ([440](../440-web-servers-take-turns-at-a-key.md)). The second gets 110072, with the ID of the first.

## Cause

Without an `orderLinkId`, the two requests are the same in every byte.

## Fix

None can exist. Whatever carried out the second would also carry out a replay, which must be refused. The address and the connection do not tell them apart either: ccxt sends simultaneous requests on separate connections, and so does a proxy that repeats one. The sender is told the truth, and can send again. Give each order an `orderLinkId`.

That argument, from [journal 802](../802-answers-that-depend-on-what-the-venue-cannot-see.md), was checked again for release 0.6.0, apart from the work on the code. It holds: each acceptance is one order, and the refused call has made none.
One claim there goes too far. The refusal does not tell its sender to sign again, but only names the order that exists. So the sender must compare IDs, and the manual now says that ccxt's simultaneous calls can meet this.
Demanding an `orderLinkId` would end it, but stock ccxt sends none unless it is asked to, so every plain `createOrder` would fail.

## Test

`WebAnswersTest.likeOrdersOfOneMillisecondMakeOneOrderForEachAcceptance` sends two at once through ccxt. One is accepted, the other names it, and a new time or an `orderLinkId` makes further orders. It replaces a test that expected two orders and was expected to fail.
