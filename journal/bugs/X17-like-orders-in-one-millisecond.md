# X17: Two like orders that are signed in one millisecond count as one

Status: open. [Journal 802](../802-answers-that-depend-on-what-the-venue-cannot-see.md) shows why no whole fix can exist.

Found by: the design of the web API ([440](../440-web-servers-take-turns-at-a-key.md)). The second gets 110072, with the ID of the first.

## Cause

Without an `orderLinkId`, the two requests are the same in every byte.

## Fix

None can exist. Whatever carried out the second would also carry out a replay, which must be refused. The address and the connection do not tell them apart either: ccxt sends simultaneous requests on separate connections, and so does a proxy that repeats one. The sender is told the truth, and can send again. Give each order an `orderLinkId`.

## Test

`mistakes` in `testing/ccxt/private.test.js` shows the refusal. `WebAnswersTest.likeOrdersOfOneMillisecondBothCount` expects two orders from the same bytes, and is expected to fail.
