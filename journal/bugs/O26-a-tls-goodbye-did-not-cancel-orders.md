# O26: Under TLS an orderly close did not cancel a session's orders

Status: partly fixed.

Found by: a tester of the clients, on real processes.

## How it showed

A session with cancel-on-disconnect closed its connection as Python's asyncio does, by sending close_notify and waiting for the answer. Its order was filled half a second later. One that kept its socket open had its orders for 15 s.

## Cause

Netty reports a close_notify as an event and leaves the channel open. Nothing listened for that event.

## Fix

It ends the link, as the end of TCP does, after all that came before it has been delivered (`ChannelLink`).

## Test

`EmptyRecordsTest.theOneThatSaysGoodbyeEndsTheLinkAfterAllThatCameBefore`, which failed before.

## Cost

A client cannot close its own half under TLS 1.3 and read on. It never could without TLS.

## Still open

Under TLS a close_notify cannot overtake the requests before it, so cancel-on-disconnect waits for those. Behind 30,000 that were over the rate limit it took up to 5.9 s, and a resting order was filled meanwhile, where an ordinary close of the socket took at most 1.3 s: `EmptyRecordsTest.aGoodbyeIsNoticedBehindRequestsThatMustWait`.
