# BB5: A backup taken without a majority has no responses

Status: open.

Found by: the outside test of the fixes to backups.

## How it showed

A first backup of a migrated venue without a quorum failed, but said that it could be restored. The restored venue lacked responses that no replay can make.

## Cause

Snapshotters offer their archives only while their relay is current, so such a backup does not ask for them.

## Fix

None yet. The message now says what may be lacking. Snapshotters could offer chunks regardless, since every reader checks their timelines, but that has not been tried.

## Test

The project has none of its own yet.

## Cost

None.
