# D14: With one sequencer of three dead, restarting the process of another stopped trading until an operator acted

Status: fixed.

## How it showed

Two intact disks had no leader for as long as the third machine stayed down.

## Cause

An old disk looks healthy from inside, so every start needed peers to vouch for it, and of three that takes both.

## Fix

`BootMemory` keeps the member's life, its highest term and its fsynced index in `/dev/shm`, under the boot's ID, where no backup of the disk reaches. A random seal ties them to the disk, and is broken before the log is cut back or reopened, or the member stops being trusted. A new process that finds the same seal and a log that is as long carries on in the same life, as if it had been paused. Anything else surveys as before. What a reboot leaves is K22.

## Test

`SameBootTest`, whose first case is the bug; it fails if the memory is not used. A review added `TwinOnOneBootTest`, in which another process has stood in for the member meanwhile. `RandomFaultsTest` also runs on one boot. Both Spin models have the new restart. They hold, and fail if the disk is not compared, the term is not kept, or a new life is begun. The reproduction says that trading resumes.

## Cost

One store to memory for each fsync, a page of `/dev/shm`, and a small file written at each start of any sequencer. A virtual machine that is rolled back together with its memory was not noticed before unless its process restarted, and now is not noticed then either. The review found one more way round the seal, and no other: a backup of a running member that copies the log before it is cut back and `seal` after, and is restored on the same boot before the log has grown past that copy.
