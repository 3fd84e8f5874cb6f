# O11: With cancel-on-disconnect, a failover waited for its cancellations to be replayed

Status: fixed.

Found by: a model's review of order entry, at c2afe8e.

## How it showed

With 950 sessions of 1,000 resting orders each, an order waited 2.5 s after their front end was killed.

## Cause

The cancellations go to the desk that the session has left. The new desk replayed them at the pace of old history, and a client may resend only after that.

## Fix

Gateway replicas count the orders that a session has lost since its previous login (`LostOrders`). That many responses are replayed as fast as the replicas answer, 65,536 at a time. Each such order earns this once, so it is no way round the pace.

## Test

`CatchingUpTest.theCancellationsOfAFailoverAreNotPacedLikeOldHistory`, which failed before. The reproduction says that the bug is gone.

## Cost

In such a failover, a desk's live responses can wait behind 5 MB of replays. A replica's answer to a login has one more field.
