# F1: Quiet books took all of a connection's turns at history, and its busy feeds stayed dead while heartbeats went on

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

256 subscribers moved to a front end that had restarted. Half of their feeds of busy books never brought anything again.

## Cause

A thread that had seen no message of a book could not tell that it was quiet, and asked the replicas about it for ever. A cursor that gave a turn back took it again in the same call.

## Fix

A thread asks once for the last number of every feed, when its output starts or has had a gap (`Books`). A cursor that gives a turn back waits for the connection's others, and its rest counts from the answer.

## Test

Two cases in `QuietBooksTest`, which failed before: one for each cause. The reproduction says that the bug is gone. `StrangersTest.resumesReachTheReplicasAtABoundedRateAndTakeTurns` took its load from this bug. It now asks for real history, with the same limits.

## Cost

One more kind of question between front ends and market data replicas.
