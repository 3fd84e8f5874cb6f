# A way past a poisoned record

## The problem

Every replica runs the same code on the same records. A bug that throws on one record fenced them all, and ended each at its second try, at every start. The only way on was a new binary, and nothing said so.

## Options

| Option | Verdict |
|---|---|
| Catch the exception, and go on | The state is half changed, and a throw may also be one machine's damaged memory |
| Reject the record without asking, once it has thrown twice | A bad build that throws on an old record would rewrite certified history |
| A list of records to skip, in the cluster file | It is not in the sequence, so two replicas, or a later replay, could differ |
| An operator's request | It comes after the poisoned record, and no core can get there to check the password |
| One node's record | One stolen key could rewrite certified history |
| Votes in the sequence, from a majority of the witnesses, at an operator's word | Chosen |

## Was its output ever certified?

Nothing durable records an attestation, and an fsync before each would be on the order path. Looking in the sequence for signs that somebody got past the record leaves a hole of up to a second.
So the burden is reversed: a witness must show that it has *not* applied the record. A process that finds its own announcement before the record knows all that the node has done since.
It writes that down at the first throw, for its successors. The signs in the sequence are a second guard, against an old disk that is put back.

The price is that a record cannot be rejected if most witnesses died between its arrival and their first throw. A mended binary still works then.

## Why a third core

A halted replica could simply have no core. But the records just before the poisoned one would stay uncertified, and the replay would start only after the operator's decision. The third core replays while the operator reads.

## What we got wrong

At first no halted replica opened its roles, so front ends never heard why. A replica attests only once it has reached the head, and a halted one never does.

The change to `Follower` also lost the call that tells front ends of a timeline's end. The outsider found traders locked out with `history_lost`. No other test had real replicas for that, and `NewTimelineTest` now has.

## Limits

The reference model and the benchmark's checker know nothing of rejection, since they would have to read ahead. A loop that never ends, or a throw outside the core, is not a poisoned record.
