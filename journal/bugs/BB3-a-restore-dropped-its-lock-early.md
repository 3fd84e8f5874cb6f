# BB3: A restore dropped its lock before it had finished

Status: fixed.

Found by: the outside test of the fixes to backups.

## How it showed

A second restore began while the first forced its files to the disk, and deleted them. Both failed.

## Cause

Forcing the tree opened and closed the locked mark, and closing any descriptor releases a POSIX lock.

## Fix

Everything but the mark is forced.

## Test

`BackupPlaceTest.aRestoreClosesNoDescriptorOfItsMarkUntilThatIsDeleted` traces a real restore's system calls. A second restore would have to hit a moment that is only as long as the disk is slow.

## Cost

None.
