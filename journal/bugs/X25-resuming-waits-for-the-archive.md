# X25: A session that resumes from far back can wait for the archive

Status: partly fixed. Responses stay five times as long in memory while no snapshotter answers.

Found by: the work that [journal 521](../521-catching-up.md) describes.

## How it showed

Sessions once waited 40 s for responses that had left memory and were not yet in an archive.

## Cause

Both snapshotters were behind or down, and that wait has no end.

## Fix

The client is told `try_again` each second, and loses nothing. Only the snapshotters store responses that have left memory, so a fix must store them elsewhere too, or stop making them.

- We gave every gateway replica the role `snapshotter` in the simulation. The test below then passed, and so did 900 runs with faults. But a snapshotter's core waits for its disk, so a slow disk would then hold up outcomes, and in the compact layout a witness. It was not tried on real processes, and is not the default.
- Holding the cores back until output is archived would stop all trading for the sake of one absent client.
- A larger ring, in memory or in a file, only moves the limit.

`RiskBehindTest` had been given the largest ring to keep clear of this. It has its few kilobytes again, with which 60 seeds of 60 passed.
A later change of timing brought this bug into one of its two seeds: a session sent a burst and moved while both snapshotters were paused, and waited 3.5 s.

So a gateway replica now copies its responses into a second ring while no archive answers (`ReserveOutput`), and frees that a minute after one is back. It is four times the first, between 256 and 1,024 MB.
That does only move the limit. It does not help with responses from long before the archives left, nor while they answer but are behind.

## Cost

That memory, and a second copy of each response on the gateway role's thread, both only meanwhile.

## Test

`BeyondMemoryTest.andEvenWhileBothSnapshottersAreDown` was expected to fail before the reserve, and `howeverFarBack` still is. `RiskBehindTest` failed without the reserve, and `ReserveOutputTest` has its life.
