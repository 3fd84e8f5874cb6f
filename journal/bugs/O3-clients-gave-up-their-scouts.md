# O3, O4, O5: Clients gave up scouts that were getting somewhere

Status: fixed.

Found by: a model's review of order entry, at c2afe8e.

## How it showed

When 1,500 sessions left a frozen front end, none got in after the first 2 s. Under TLS seven handshakes in ten were signed for nobody, and a distant client never finished one in time.

## Cause

A scout was closed after 350 to 1,000 ms and another dialled, which went to the back of the queue. A desk took 16 sockets in a cycle.

## Fix

A scout is kept until it is refused, with at most one at each front end (`Scouts`). A stall of the client's own thread no longer restarts its patience. A client port takes 256 sockets in a poll.

## Test

`MovingTest.aScoutIsKeptHoweverLongItsHandshakeTakes` and the case of a stalling thread, which failed before, and `NettyNetworkTest`. All three reproductions say that the bugs are gone: 1,500 sessions moved in 2.0 s with 1,500 dials, 100 needed 112 signatures, and the distant client waited 1.7 s.

## Cost

The advice to clients has changed.
