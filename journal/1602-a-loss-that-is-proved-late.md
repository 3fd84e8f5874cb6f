# 1602: A loss that is proved late

## The problem

After whole machines are restored, sequencers usually start before the replicas and the backup that know better ([UL1](bugs/UL1-a-late-replica-was-not-heard.md)).

## Options

| Option | Verdict |
|---|---|
| Wait for a majority of the witnesses before a cold start | It does not cover the backup, a snapshotter or the third witness, and sequencers could no longer be brought up by themselves |
| The replica writes a record that closes the books | A new record and rule, and a backup writes no records |
| **The leader begins a timeline with the cause `RecordsGivenUp`** | Chosen. It needs no new message or rule, so it works from cluster version 6 |

The table of timelines has no causes, so the leader reads the first record of each timeline since the sighting's. If all say `ColdStart`, nobody has admitted the loss. The new timeline then makes the same sighting harmless, with no state to keep.

It is the first timeline that begins in the middle of a term. Batches that were gathered but not logged are dropped, as at a change of reign, and their submitters send them again.

## What remains

Orders that are confirmed before the proof comes stand, on top of the old history. A replica that has restarted knows only its newest snapshot. A sighting from a timeline that the history never knew counts for nothing if any loss has been admitted within the retention period ([CF3](bugs/CF3-an-admitted-loss-was-declared-again.md)). So does any sighting once the stream no longer goes back to the cold start.
