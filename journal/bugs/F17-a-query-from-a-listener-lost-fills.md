# F17: A query from a listener lost fills without a sign

Status: fixed.

Found by: a model's test of the client library, on real processes.

## How it showed

A session and a `QueryClient` shared a network, and the session's listener asked a query at its first fill. It heard one fill of ten, and every later response under the wrong number. A subscriber lost the rest of its snapshot in the same way.

## Cause

A query polls the network until it has its answer. All links are read into one buffer, so the inner poll overwrote the frames that the outer one had yet to hand over.

## Fix

A network refuses to be polled by one of its own handlers, before it reads anything. The query throws `IllegalStateException`, which says to give the `QueryClient` a network of its own.

## Test

`NettyNetworkTest.aHandlerThatPollsIsRefusedAndLosesNoFrame`, which lost two frames of three before.

## Cost

A program that asks from a listener needs a second network.
