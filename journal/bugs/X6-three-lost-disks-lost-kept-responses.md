# X6: Three lost disks lost responses that were within the retention period

Status: fixed.

Found by: reading the manual, which admitted it, against the promises.

## How it showed

In the simulation, every replica but one witness lost its disk. The venue went on and had the whole stream of the period, but its archives began at record 7,929, where the middle of the period was at 5,312.

## Cause

Only the snapshotters and their stand-in kept a snapshot from the start of the stream. The other replicas kept the newest.

## Fix

Once history begins to expire, every replica keeps the three oldest snapshots. With two sites, either one's will do ([BK8](BK8-a-move-lost-kept-responses.md)).
The same report noted that a chunk which was damaged while its node was down had not been found 20 s after the start. That is unchanged: the search begins after a minute, and a read finds the damage at once and never serves it.
The search reads 4 MB a second by default and begins at most every ten minutes. So damage that nobody reads goes unnoticed for up to ten minutes, or seven hours for each 100 GB of output, and a restart begins the search again.
Nothing is lost meanwhile unless the other archive and the stream's copies fail too. [Sizing](../../docs/sizing.md) says when to raise the rate.

## Test

`LostArchivesTest`.

## Cost

Each replica holds three more snapshots, and copies one whenever the start moves on, which at the default period is a few times a day. History is released without waiting for those copies, except the stand-in's.
