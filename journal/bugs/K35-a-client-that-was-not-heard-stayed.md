# K35: A client that heard its front end, but was not heard, stayed for 15 s

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. Any packet counted as a sign of life, so a client that kept getting fills never noticed that its requests did not arrive.

## Cause

A fill says nothing of the way from the client to the front end.

## Fix

A desk that owes an outcome sends a heartbeat every 250 ms whatever else it sends. The Java client counts only heartbeats, notices and outcomes, and old fills, behind which those may be waiting.

## Test

Two cases in `MovingTest`. `aClientThatHearsItsFrontEndButIsNotHeardMoves` failed before. There is no reproduction.

## Cost

A few more heartbeats.
