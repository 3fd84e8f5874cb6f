# O26: Under TLS an orderly close did not cancel a session's orders

Status: partly fixed.

Found by: a model's test of the clients, on real processes.

## How it showed

A session with cancel-on-disconnect closed its connection as Python's asyncio does, by sending close_notify and waiting for the answer. Its order was filled half a second later. One that kept its socket open had its orders for 15 s.

## Cause

Netty reports a close_notify as an event and leaves the channel open. Nothing listened for that event.

## Fix

It ends the link, as the end of TCP does, after all that came before it has been delivered (`ChannelLink`).

That left a goodbye waiting behind requests that were over the rate limit, since a paused socket was not read. Behind 30,000 it took up to 5.9 s, and a resting order was filled meanwhile.
Now a paused socket is read ahead (`ReadAhead`), and the desk closes a connection as soon as it can see a close_notify, a Logout Request or the end of TCP.

## Test

`EmptyRecordsTest.theOneThatSaysGoodbyeEndsTheLinkAfterAllThatCameBefore`, which failed before, and `aGoodbyeIsNoticedBehindRequestsThatMustWait`, which was expected to fail.

## Cost

A client cannot close its own half under TLS 1.3 and read on. It never could without TLS.

A paused connection can hold 2 MiB, and those of one thread 16 MiB.

## Limit

A goodbye behind more than that is noticed only when it comes within reach, because nothing can overtake on a TCP connection. A new login ends the old connection at once.
To find it sooner, a desk would have to hold whatever a client sends, or drop requests unread, and it promises neither to grow without bound nor to drop any. `NettyNetworkTest.aLogoutIsNoticedBehindAnyBacklog` is expected to fail.
