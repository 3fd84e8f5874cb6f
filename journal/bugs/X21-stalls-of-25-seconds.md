# X21: The venue twice stalled for about 25 s on a starved machine

Status: open.

Found by: the work that [journal 652](../652-an-hour-with-the-default-retention.md) describes.

## How it showed

In an hour's run the leader changed with no fault, and next to nothing was sequenced for 25 s. In [a failover under TLS](../622-a-failover-under-tls.md), which is X22, orders waited 26 s until the leader was killed.

## Cause

It is not known. Both fit a leader or a link that is stuck.

## Fix

There is none yet.
