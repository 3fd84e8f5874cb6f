# S44: A drain of any node could depose a healthy leader

Status: partly fixed.

Found by: a tester of the operator's tools, on real processes.

## How it showed

With TLS on busy processors, the leader handed over soon after `drain` or `await-ready` of another node, saying that most submitters of a role could not reach it. Traders waited up to 1.8 s. Nothing was lost.

## Cause

A claim is an action at every node, and each node records it through a new client. That client complained as soon as a follower had finished its handshake before the leader. Relays and sequencers have no other submitter, so it spoke for their whole role.

## Fix

A client for one message announces no role, so it has no say in who leads.

## Test

`SayInWhoLeadsTest.oneForASingleMessageSpeaksForNone`, seen to fail first.

## Cost

A leader that only relays or sequencers cannot submit to keeps the lead, and their records of actions wait meanwhile.

## Still open

Under TLS on full processors, a `drain` of any node can still make a healthy leader hand over. With the fix that happened twice in the one round of drains that was finished, on processors so full that traders waited up to 20 s.
The cause is not known: each claim still makes three handshakes at every node, which may starve the ordinary clients. No test shows it.
