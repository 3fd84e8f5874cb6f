# K20: The stream grew until the disk was full while no snapshotter ran

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. In the compact layout the snapshotters are the two risk replicas.

## Cause

Only snapshotters made snapshots and released history.

## Fix

When no snapshotter has answered for five minutes and the stream is over half of `retain_mb`, the matching replicas save and copy snapshots. If `drop_unarchived_history` is set they drop history, by the usual rule of two copies, only once a relay or sequencer on one of their machines
has less room than `output_reserve_mb`, and say `unarchived_history_dropped`. A cluster file that names no snapshotter still keeps all history.

## Test

`AbsentSnapshottersTest`, and a case in `RetentionTest`. The room on the disks is simulated.

A review filled a real file system once, of 290 MB in memory, with twelve nodes on it and both snapshotters killed. The sequencers and relays stopped, and `meridian status` said that the disk was full and named the runbook. Once it had been enlarged, `meridian up` made
all twelve ready, with no gap in an archive. The clients' records were not checked in that run. `FullDiskTest` shows a node that waits for room and then goes on by itself. `RoleUnavailable` and `DiskNearlyFull` page beforehand, the second only if the last tenth of the disk lasts over two minutes.

## Cost

A witness stops for each such snapshot, and may hold eight. With that setting, the output of history that is dropped is never archived, so a client that has not fetched it is told that it is gone. The alternative is a full disk under a sequencer.
A disk on a machine with no matching replica is not watched. It fills, and its node stops with nothing lost.

## Review

A review found that the first fix lost data. It kept the stream to `retain_mb` however much room there was, and with that history went the only source of responses and reports that clients had not been sent (K5).
It also found that snapshotters that came back empty started from the witnesses' newest snapshot, and never archived what the stream still held before it. They now start from the oldest, unless another snapshotter has one to offer.
The tests of both failed in all eight cases. The witnesses also let go of their oldest snapshot as soon as a snapshotter answered, before it had loaded that one, which failed three cases of eight. They now keep it until a snapshotter has one to start from. By reading, a snapshotter that was still replaying could release history beyond its own place, on the strength of others' snapshots. It no longer can.

The new tests also showed that `/status` gave a chain value of 0 beside `certified` during a replay of over 3.6 million records. It now keeps the last true pair.

## The feed that was told "gone"

Two of these tests stopped their clients before the snapshotters came back, because a feed had once been refused. That was traced. A burst had left the subscriber behind what the miniature rings hold, at the output of record 1,478.
It waited for an archive, as it should while one may exist. The full disks then made the witnesses drop history through record 4,155, so when both snapshotters had answered, the message was truly gone.
The clients now run throughout. A feed may be told `gone` only of messages from records that the test has made impossible to replay, and must then get every later message. A trader is excused in the same way only where `drop_unarchived_history` is set: one was seen to wait for a response of record 1,025 while history was dropped through 3,249. No clearing firm is excused.

A review agreed that these tests were wrong and the venue right: the setting gives that output up, and a full archive gives up market data. But two of the excuses were taken from the archives under test, so an archive that had lost
too much would have excused itself. One now ends where the witnesses said that they dropped history. The other counts only while both archives are full.

## Why it is not the default

While no snapshotter runs, the stream is the only source of responses and reports that their owners lack, and it takes only one absent trader for any stretch of it to hold some. It grows for as long as orders are taken, and a disk is finite.
So in the end the venue must either stop taking orders or lose output ([K5](K5-undelivered-output-was-dropped-by-size.md)). Having the witnesses archive output would only put that off, since undelivered output has no bound either, and
the oldest history, which goes first, is what they passed before they knew that they were needed. A fault may cost time but not data, so the venue stops, unless its operator has chosen otherwise.

## Coming back to a full disk

A review found that argument sound, but not the claim that nothing is lost. Stopping lost nothing, and coming back did. A replay of over 3.6 million records is certified only near its end, and no history goes before that. So its undelivered output must fit
beside the stream, and in the compact layout that is on the disk which the stream has filled. The snapshotter dropped what did not fit, and then released the history that could have made it again.
Its core now waits for room, says so, and goes on by itself, unless `drop_unarchived_history` is set. `UndeliveredOutputTest.byDefaultTheCoreWaitsForRoomInstead` and `AbsentSnapshottersTest.norWhenTheSnapshottersComeBackToSuchDisks` failed before.
The test that pinned the dropping now has that setting.

The cost is a snapshotter, and in the compact layout a risk replica, that waits until an operator makes room. Certified output still goes by [K5](K5-undelivered-output-was-dropped-by-size.md)'s rule, after an alert, whenever the disk has less than
`output_reserve_mb`. That takes in what was archived before the absence, and the end of the replay. So the [runbook](../../docs/runbooks/full-disk.md) says how much room to make first.

## The fix that ended it

All of the above still answered a shortage by deleting. Output is now [kept for a stated time](../225-keeping-output-for-a-stated-time.md), and the dropping, its settings and its tests are deleted.
The venue now pages, then takes only closing orders, and then halts before a disk is full, and goes on by itself when there is room. `ShortOfDiskTest.theStreamFillsNoDiskWhileTheSnapshottersAreAway` shows it.
