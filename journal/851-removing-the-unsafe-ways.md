# 851: Unsafe ways are removed, and doubt is not called a loss

## The problem

Four bugs had stayed open behind a warning. A forced undo of a migration gave up confirmed records ([X7](bugs/X7-a-forced-undo-reuses-numbers.md)). A program could take the venue back to cluster version 3, which ends protections silently ([TO4](bugs/TO4-a-rollback-to-version-3-ends-safeguards-silently.md)).
A client that named no timeline was told of losses that it had not had ([X11](bugs/X11-a-client-without-a-timeline-is-told-of-a-loss.md), [BK10](bugs/BK10-a-second-loss-refused-the-way-back.md)).

The options that lost were weighed by reading the code, and were not built.

## The undo of a migration

| Option | Verdict |
|---|---|
| Keep a migrated venue closed until the operator commits | It needs a new state in every front end, and a command. A trial without clients shows no more than a trial on a copy, which needs nothing |
| Allow an undo while no client's record exists | A front end on its own machine cannot know that, and the price feeds write at once |
| **Delete `--lose-new-records`** | Chosen. The way back closes when a node starts, and about 80 lines go |

The outside reproduction UP2 forces an undo with that option, so it can no longer do what it tests. `MigrationFaultsTest.goingBackPassesOverANodeThatWasAddedAndIncludesOneThatWasRemoved` keeps its case.

## The way back to version 3

The core cannot refuse it, because stored sequences must replay as they did.

| Option | Verdict |
|---|---|
| Serve no trader until version 4 is final | It would stop a venue that trades on version 3 today. A protection that was set before the upgrade could still be ended |
| Have the front end ask a replica for guarded accounts | It must hold one request while it asks, and keeps the list that replicas make each second |
| Close the operator's connection | The request has no outcome, and the library gives up on the session |
| **Sequence it as a switch to version 0** | Chosen. Every core rejects that with `VersionOutOfReach`, which is true. Only an operator's requests are looked at |

The only use of that rollback was to return to release 0.3.0, which cannot run beside this one. Promise 111 therefore now excepts version 4, and promise 127 is stronger: no rollback of a cluster version cancels an order.

## A client without a timeline

[Journal 802](802-answers-that-depend-on-what-the-venue-cannot-see.md) shows that the venue must refuse both clients or admit both. It does not show that the refusal must claim a loss.

| Option | Verdict |
|---|---|
| Always demand the name | A careless program would fail in its first test and not in a disaster. But every program of release 0.2.0 would fail at its next failover, although 0.5.0's manual allows a blank name |
| **Say `timeline_required` where the venue cannot tell** | Chosen. Nobody who is admitted today is refused. The closing notice is the same, so an old program stops as before |

One case of doubt still gets `history_lost 0`: a named timeline that is older than the session's last four. The venue no longer knows that name, so it cannot vouch for any response, and the text says only that they may have been undone.
