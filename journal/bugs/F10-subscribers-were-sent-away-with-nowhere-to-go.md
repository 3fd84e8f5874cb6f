# F10, K34: Without a quorum every subscriber was sent away, and dialled without pause

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

From 4 s into an outage each subscriber dialled 29 times a second.

## Cause

A front end could not tell its own isolation from everybody's trouble, and closed its connections in both cases. The library's rests did not grow.

## Fix

A front end that hears most replicas promptly keeps its clients and tells them `unavailable` (`Supply`). The library is never sent away for trouble: it scouts, and moves when another front end is available (`Search`). Its rests grow to a second, with jitter.
Clients that cannot scout, such as FIX engines, are sent away from a front end that is cut off or has slow links, unless the other front ends say that they are in trouble too (`OtherFrontEnds`).

## Test

`MovingTest`, in which the cases for a stopped sequence, for all front ends cut off and for dialling failed before, and `DropCopyTest.aFirmIsSentAwayOnlyIfAnotherFrontEndMayBeBetter`. Two cases in `MarketDataTest` pinned that subscribers are sent away when all
front ends are equally bad. They now expect the notice at the same moment, and no disconnection. The reproduction says that the bug is gone.

## Cost

Protocol: the notices `unavailable` and `available` on the ports for market data and queries, and the session name `SCOUTING`. After all front ends have been down, a client may take a second to come back.
