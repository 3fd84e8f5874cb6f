# K25: A node restarted for ever on a nearly full disk, or with a wrong JVM option

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading.

## Cause

A node started as soon as 8 MB were free, although it might need more and give that back when it stopped. The JVM exits with 1 on a wrong option, which systemd takes for a crash.

## Fix

A node that halts for want of room leaves an empty file, and its next start waits for 512 MB, or a quarter of a small disk. With `MERIDIAN_JVM_FLAGS` set, the launcher tries the options first, and exits with 78 if the JVM refuses them.

## Test

`DiskRoomTest` and `LauncherTest.aWrongJvmOptionIsAMistakeOfConfiguration`.

## Cost

After a full disk, more room must be made before the node starts. With extra options, a start takes one more short run of the JVM.
