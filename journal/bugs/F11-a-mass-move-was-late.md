# F11: The subscribers of a lost front end were more than 2 s behind

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

`audience-faults.toml` failed when a front end was paused.

## Cause

The library waited 1,250 ms before it moved, and gave up each new attempt after as long, however busy the front end was. Only 16 sockets were accepted in a cycle. With room for only 1,024 connections that had not logged in, a crowd displaced itself.

## Fix

The library scouts after 700 ms. A front end sends heartbeats while a login waits, and an attempt is left only for a front end that has answered. `DropCopyClient` doubles its patience for Logons in a row. Clients' ports accept 256 sockets in a cycle (O3). The port for market data has room for 4,096 idle newcomers and for as many waiting logins as it takes clients, and addresses take turns at logging in. A review found that this room must come out of the places that are free ([F15](F15-strangers-could-take-every-file.md)).

## Test

`MovingTest.aFrozenFrontEndCostsLessThanASecond`, `aLoginThatTakesLongIsNotAbandoned` and `aPauseOfAllFrontEndsMovesNobody`, which failed before. So did `StrangersTest.theSubscribersOfALostFrontEndDoNotDisplaceEachOther` and `norDoAsManyAsAFrontEndTakesWhileTheirLoginsWait`. `idleSocketsDisplaceOnlyEachOther` pinned the old room, and now pins the new one as closely. The reproduction says that the bug is gone: the worst lag was 1,393 ms on a busy machine.

## Cost

One more round trip in a move. Strangers can hold more sockets at a front end that is not full. What is still slow is in [K33](K33-audience-faults-failed.md).
