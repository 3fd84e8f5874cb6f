# R19: A replica went on with a slow replay although a later snapshot was on offer

Status: fixed.

Found by: a failure of `PowerCutTest`.

## How it showed

`PowerCutTest.replicasThatStartBeforeTheSnapshottersDoNotReplayAllHistory` failed with some schedules and not with others. The witnesses had started from a stand-in's old copy, before the snapshotters were listening, and replayed over a quarter of all history.

## Cause

A later snapshot is worth loading if the records that it spares take longer than the load. That was taken to be a fixed number of records, which is right only for a large state and a replay at full speed.

## Fix

A replica that started from a snapshot has timed that load, and times its replay. Until it has first caught up, it skips whenever that saves time by these measures (`LaterSnapshot`). The fixed number remains as the most that it replays.

## Test

The test had been given a looser limit for this scene. It has its first limit and scene again. `norDoThoseThatHaveStartedFromAnOldReserve` sets the age of the copy, so that it does not depend on the schedule, and failed first.
The first test still depends a little on the schedule: no skip can help if the newest snapshot is already behind the replay, and far enough from the head.

## Cost

A replica that replays slowly holds a second core for a moment more often. It was not run at size.
