# 932: Who knows better than an old disk

## The problem

Sequencers that start on snapshots of their disks asked only the relays of their own site. If those had gone back too, the venue opened without its last orders, although a replica, the standby or the backup had them ([X3](bugs/X3-old-disks-passed-for-a-restart.md)).
The standby's relays were asked, but the decision did not wait for them, and they are always the slowest to answer.

A move between sites leaves no mark in the stream, so an old disk at the site that was left advised a `put-back` ([SY1](bugs/SY1-a-put-back-at-the-site-that-a-move-had-left.md)).

## One comparison

Every piece of evidence is now a `HistoryEnd`, which is a timeline and a number. It proves a loss if the best log does not include it, and the committed timelines have not given it up. `RelayCheck` applies that to relays, replicas and backups alike.
They differ only in the remedy, since a relay can give the records back. An arbiter needs nothing of this, because it is a voter whose log counts like any other.

## How the evidence travels

| Option | Verdict |
|---|---|
| The sequencers ask each replica | They have no right to a replica's ports, and a replica answers no peer until a relay has confirmed its files, which needs a leader |
| The sequencers read the backup | They would need the store's key, and the cluster file would need a new key that 0.5.0 refuses |
| Wait until everybody has answered | One dead replica would keep the venue closed after a power cut. The model shows it with `-DWAIT_FOR_ALL` |
| **Replicas and backups dial the sequencers, and say what they have seen** | Chosen. It is one new message, which 0.5.0 skips. A replica dials only while it hears no leader |

A start with no leader now listens for 0.4 s, and waits up to 3 s for a standby's relay that neither answers nor refuses. Front ends say nothing, since nodes do not take their word, and they know only what replicas told them.

Sequencers that are mostly on copies pass over such evidence. Somebody restored them on purpose, and the new timeline says so and [closes the books](930-a-restored-venue-waits-for-its-operator.md).

## A move

| Option | Verdict |
|---|---|
| A count of moves in the stream or the checkpoint | It needs a new kind of record. It is also not needed, since a relay that is ahead of the log is already known to be later |
| The site of the last leader that a relay heard | The lead can cross a moment before the link is cut. It also misses voters that were added elsewhere with no move |
| **The voters of the relay's last block, on its disk** | Chosen. They go in the body of `StreamStatus`, which relays had left empty |

The first thought was to refuse only if the relay names no voter at this site. But a status follows its blocks, so the list can be one change behind, and the model then puts back at a site that has been left (`-DONLY_A_FULL_MOVE`). One unknown voter at another site is now enough.
The site can still be promoted, which outranks the other for certain.

## What remains

If nobody within reach has seen more, a return to snapshots is a power cut in every byte. A replica that starts later than the sequencers is not within reach either. It finds out when it meets the new timeline, and moves its files aside.
A replica or a backup of a branch that the sequencers never knew keeps a cold start waiting until it is stopped, although nothing is lost.
