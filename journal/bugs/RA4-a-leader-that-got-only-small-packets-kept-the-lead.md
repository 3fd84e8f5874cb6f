# RA4: A leader that got only small packets kept the lead

Status: fixed.

Found by: a model's test of consensus on real processes, at f7269d1f2.

## How it showed

The leader's port dropped packets of over 1,500 bytes, and a trader sent 100 orders at once. No order was answered from then on, while `status` said that all was ready.

## Cause

A submitter complained only of a leader that was silent. One that heard the leader, but whose batch never got there, dialled again and sent the same batch. The leader judged its link only by the surveys, which are small.

## Fix

A leader's status already says whether it has anything of that submitter's to commit. After three that say no while a batch is on its way, the submitter tells the followers, and stops counting as one that reaches the leader (`Transit`).
The ranking by reach then moves the lead. One such submitter is enough, because a front end has several desks, and a client takes its burst to only one of them.

Nobody can tell at which end the fault is. We thought of padding the complaint to the size of the batch, but that triples the traffic on a link that is already too narrow. Instead the submitter remembers whom it has missed, so the lead goes to each member at most once.

## Cost

A front end whose own link drops large packets, or is very narrow, can cause a handover for each other member. A bit in `Present` is new, and 0.6.0 ignores it.
A link that is narrow but delivers every batch within 300 ms does not move the lead.

## Test

`FailoverTest.aLeaderThatOneSubmittersBatchesDoNotReachHandsOver` and `MissedLeaderTest`.
