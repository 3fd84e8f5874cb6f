# F19: After an exception in a listener, clients lost messages without a sign

Status: fixed.

Found by: a model's test of the client library, on real processes.

## How it showed

A program caught what came out of `poll`, and polled on. After about one exception in 300 from `onFill`, `DropCopyClient` ignored every later report and gave receipts for them, so that the archive dropped 239,736.
After any exception from `onReceived`, a session lost one fill and later had another twice, and a subscriber's book lacked an order.

## Cause

A link had consumed the frame whose handler threw, and went on with the next. And `Session.send` had kept a request before `onRequest` threw, but had not used up its ID.

## Fix

A link whose handler throws is closed. Every client then resumes from its own number. A request is kept only once `onRequest` has returned.

## Test

`NettyNetworkTest.andEndsTheLinkSinceTheNextFrameWouldFollowAGap` and `RequestTest.anAuditTrailThatThrowsUsesUpNoId`, which failed before.

## Cost

An exception costs the connection, and with cancel-on-disconnect the session's orders.
