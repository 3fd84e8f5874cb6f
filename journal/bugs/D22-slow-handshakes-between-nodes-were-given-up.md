# D22: Nodes gave up TLS handshakes with each other that were only slow, and so made them slower

Status: fixed.

Found by: the outsider.

## How it showed

In the outsider's `rounds seed=3 tls=1`, on processors that were full. After power cuts on three sequencers of five and on one machine of replicas, all were ready only 38 s later, against a limit of 30. Nothing was lost.
The new processes needed 18 to 24 s to write their first line, where they usually need one. Once the sequencers were up, they took ten more seconds to elect a leader. Throughout, the logs show links between live nodes being closed and dialled again.

## Cause

Whoever dials another node waited a second for its first frame, or less if it was a front end or a replica, and the handshake counted against that. Then it hung up and began another. Where a handshake takes longer than that, no link ever opens, and the attempts take the processors that they need.
How much of the 38 s was this, and how much the other work on those processors, is not known.

## Fix

A link says whether TCP has connected and TLS is still under way, and such a link is given 4 s (`Link.isOverdue`). The usual patience starts when it opens. A peer that does not answer TCP is dialled again as soon as before.
A front end that neither replica serves still tries another for its second link every 300 ms, and keeps its first.

## Test

`SlowHandshakeTest`, for sequencers, submitters and relays, the replica's test of the same name, and `ReplicaPairTest.aReplicaIsReplacedAlsoWhenEveryHandshakeIsSlow`, which all failed before. `HandshakeTest` shows that a real link reports its handshake.
The first 20 rounds of that seed were run again with all of the fix but the replica's part, and held. The late round took 18 s in all, against 45. The other work on the processors was not the same, so that proves little.

A review asked whether a paused peer, whose kernel still accepts connections, can now hold anybody up. `ReplicaPairTest.aHandshakeWithAPausedReplicaIsNotAwaitedOnceNobodyServes` shows that it cannot hold up a front end.
In the outsider with TLS, the worst wait was 0.7 s with the leader paused, and under 0.2 s with a replica or relays paused. That run was late before any fault, for one session, while a client's own part of a handshake took 5.6 s on full processors.

## Cost

With TLS only. A partition that begins within a handshake can delay that link by 1.6 s after it ends. A front end that dials a paused replica for its second link now waits 4 s before it tries another, while the first serves it. A replica that asks a paused one for its snapshots waits 4 s, not 0.7, and it asks before it loads one. So a restart or a rebuild beside a paused snapshotter takes that much longer, and so does an outage that waits for it.
