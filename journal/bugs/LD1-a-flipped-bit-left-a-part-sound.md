# LD1: A test's flipped bit could leave a backup sound

Status: fixed.

Found by: continuous integration, at dfb06f35.

## How it showed

`DamagedBackupTest` once had a backup called sound although it had just damaged one of its parts.

## Cause

The test flipped a bit in the middle of an LZ4 frame. If that is an offset, it can lead to an equal run of bytes, and the part then unpacks to exactly what was stored.
In four parts of another run, that was so for 92 of 8,595 places. The failed run's own part was not kept.

## Fix

The test flips the first bit from the middle on that changes what the frame unpacks to. The product is unchanged.

## Test

`DamagedBackupTest.damageIsRefusedWithARecordUpToWhichTheBackupIsGood`.
