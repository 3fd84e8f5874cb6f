# X21: The venue twice stalled for about 25 s on a starved machine

Status: partly fixed.

Found by: the work that [journal 652](../652-an-hour-with-the-default-retention.md) describes.

## How it showed

In an hour's run beside two builds, the leader changed with no fault, and next to nothing was sequenced for 25 s. In [a failover under TLS](../622-a-failover-under-tls.md), which is X22, orders waited 26 s until the leader was killed.

## Cause

Neither run's logs were kept, so neither cause is proved. One defect gives the first symptom whenever a commit takes over a second.

A submitter dialled the leader afresh when nothing had been committed for a second. But a commit is reported only to the link that brought the batch. So each new link sent the same first window again, and was given up before its commit. Under TLS each round also cost a handshake.
With every fsync of the Raft logs delayed by 700 ms, real processes answered 923 of 8,000 orders in 20 s.

## Fix

The leader's status says whether it holds batches of that link, or has stopped reading. The submitter then waits, and dials again only if its batches do not arrive. The same scene answered 7,111 orders. Each figure is from one run.

## Test

`SlowCommitTest`. [The simulation of the consensus](../1060-independent-checks-of-the-consensus.md) also runs starved hosts with slow disks. It found two stalls of this kind in the engine that replaced Ratis, which are mended. Its worst wait is now 3.9 s in 1,234 seeds.

## Cost

None is known.

## Still open

Nothing shows that this was the cause of X22. One smaller failover under TLS, with 3,000 sessions and 15,000 requests a second on four shared processors, shed 14% and had a median wait of 2.7 s. Its worst wait was 6.2 s, so it did not repeat the stall, and there is no test that fails.
