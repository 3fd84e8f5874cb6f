# R2, S6: After an outage, a switch to rules that no replica had was accepted, and halted every replica for good

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed

An `Activate` for a version that nobody had waited through 6 s without a quorum. It was then accepted, and every replica exited at that record, again at each restart.

## Cause

Only nodes heard from in the last 5 s of venue time were asked, and after an outage that is nobody. The guard "there is a live node" was met by a front end, which announces every version.

## Fix

A switch needs the version in the last announcement of every witness, however old. A witness that has never announced itself has no version. A gap of over 1 s between records is not counted as silence, so a replica that is no witness, such as a risk replica, still counts after an outage.

## Test

Four cases in `RuleVersionsTest`, all of which failed before. The reference model has the same rule. Both reproductions say that the bug is gone.

## Cost

Availability: while a witness that lacks the version is down, no switch to it is possible until that witness is upgraded or replaced. Format: the node table has a new column, so snapshots have format 3, and the recorded histories were recorded again. Speed: one comparison for each record.
