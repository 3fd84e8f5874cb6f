# LB1: After a checked exception in a listener, each future got the next order's outcome

Status: fixed.

Found by: the outside test of the client libraries.

## How it showed

A listener let out one `IOException`, as one in Kotlin or Scala can. The session went on, a resting order's future failed as rejected, and the newest future never completed.

## Cause

Three places caught only `RuntimeException` and `Error`. The exception therefore reached the socket's own handler of `IOException`, which took it for a broken connection. The session had counted the response, but its future was still at the head of the queue.

## Fix

The link, the network and the session's thread catch every `Throwable`, so it comes out of `poll` and ends the session, as documented. Market data and drop copy share the first two. A node's duty thread had the same narrow catch, and has the same mend.

## Test

`NettyNetworkTest.aCheckedExceptionIsNotTakenForABrokenSocket`, on both transports, and `ThrowingListenerTest`. Both failed without the fix.

## Cost

None.
