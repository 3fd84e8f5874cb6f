# D14: With one sequencer of three dead, restarting the process of another stopped trading until an operator acted

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

Two intact disks had no leader for as long as the third machine stayed down.

## Cause

An old disk looks healthy from inside, so every start needed peers to vouch for it, and of three that takes both.

## Fix

`BootMemory` keeps the member's life, its highest term and the entry that it fsynced last in `/dev/shm`, under the boot's ID, where no backup of the disk reaches. A random seal ties them to the disk, and is broken before the log is cut back or reopened, or the member stops being trusted. A new process that finds the same seal, the same lives and that very entry carries on in the same life, as if it had been paused. Anything else surveys as before. What a reboot leaves is K22.

The first fix compared only the log's length, and could lose data. A backup of a running member may copy the log before it is cut back, and `seal` after. Restored on the same boot, that log was long enough and lacked what had been acknowledged. A backup could likewise pair a new seal with old `lives`, and let a replaced machine back in. So the entry's term is now compared too, as the model always had it, and the seal covers `lives`.

## Test

`SameBootTest`, whose first case is the bug; it fails if the memory is not used. A review added `TwinOnOneBootTest`, in which another process has stood in for the member meanwhile. `HotBackupTest` restores both kinds of backup, and both were believed before. `RandomFaultsTest` also runs on one boot. Both Spin models have the new restart. They hold, and fail if the disk is not compared, the term is not kept, or a new life is begun. The reproduction says that trading resumes.

## Cost

One store to memory for each fsync, a page of `/dev/shm`, and a small file written at each start of any sequencer. A virtual machine that is rolled back together with its memory was not noticed before unless its process restarted, and now is not noticed then either.
