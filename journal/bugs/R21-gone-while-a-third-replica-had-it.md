# R21: `gone` was said of responses that the third replica still had

Status: fixed.

Found by: the outsider, on real processes.

## How it showed

In the outsider's `last-memory`, both snapshotters and two gateway replicas lost their disks, and the front ends were restarted. A trader who had been away was told `gone` by one front end, and was sent the same responses by another 100 ms later. A client that obeys the protocol has given up by then.

## Cause

A front end has links to two replicas, and took a refusal as final after the second, or after the first if the other link was down or slow. The replica that had been running longest might never be asked.

## Fix

A refusal is final only when every replica of the role has refused. A third link is opened to ask those outside the pair, and closed a second after its last use (`OpenQuestions`, `ThirdLink`).
If one stays silent for half a second, the answer is that the messages cannot be had just now. A subscriber needs only a new snapshot, and must not be left without a feed while a replica is dead. So it is refused with an `oldestNumber` of 0, which the manual says to mean just that ([FD3](FD3-an-expired-feed-looked-quiet.md)).
The reason is still `NoLongerRetained`, because released programs know how to recover from no other.

## Test

Four cases of `ReplicaPairTest`, beginning with `nothingIsGoneThatTheThirdReplicaStillHas`, which were seen to fail first, as was `oneResetDoesNotMakeAFeedGone`. `ReplicaPairTest.aFeedIsNotGoneWhileAReplicaThatDeclinesConnectionsHasIt` was expected to fail until that.

## Cost

`gone` takes one more connection, and is not said of responses or reports while any replica of the role is out of reach. A replica sends a front end's thread one more copy of the output while that link lasts.
While a replica is dead, a subscriber is refused half a second later. Its port answers exactly as a firewall does, so no wait can tell the two apart, and a firewall that keeps resetting connections makes a subscriber choose between a new snapshot and asking again later.

## Review

The first fix took every replica that declined connections for dead. The same test then got a false `gone` with a firewall that resets them (`last-memory-resets-a-front-end`).
