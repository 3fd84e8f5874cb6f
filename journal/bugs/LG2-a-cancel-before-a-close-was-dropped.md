# LG2: A FIX cancel was dropped if its engine hung up at once

Status: fixed.

Found by: the second outside test of the clients, as a lead.

## How it showed

An engine sent a mass cancel and closed its socket. Its order stayed open.

## Cause

The end of a connection discarded every request that had not yet been passed on. The next Logon asks for those, but a program that cancels and exits makes none.

## Fix

If a cancel is still on its way, the connection's `OrderFlow` outlives it until all is answered, for at most 4 s. It makes no new login meanwhile, since that could evict the engine's next connection. A session with cancel-on-disconnect still ends at once.

## Test

`FixDisconnectTest.aCancelIsCarriedOutThoughTheEngineHangsUpAtOnce`, which failed before.

## Cost

Orders that were sent beside such a cancel are passed on too, within their deadlines. Each login of a FIX session asks the replicas one more question.
