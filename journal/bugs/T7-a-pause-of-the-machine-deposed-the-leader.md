# T7: A pause of the whole machine deposed the leader, and failed `MemberChangeTest`

Status: fixed.

Found by: `MemberChangeTest`, which failed once at a load average above 130 and then passed ([204](../204-a-quick-build.md)). Its message was not kept.

## How it showed

Twelve runs on two processors beside six or eight busy loops all passed, since a fair scheduler seldom holds a thread up for long. With the test's JVM stopped for 0.2 to 0.8 s every few seconds, three runs of six failed.
Each time it was `aSetThatCouldNotWorkIsRefused`, whose leader had stepped down between two lines. Nothing shows that the first failure was this one.

## Cause

Our followers do not count their own sleep as the leader's silence, but three other judges did.

- Ratis's pause monitor has a leader step down after any pause of over 500 ms.
- Ratis's leader steps down if no majority has answered in the last 500 ms by the clock, and it looks before the answers have been read.
- `Peer` gave up a link after a second's silence by the clock. It also dated a frame by the start of the cycle before, so a thread that was held up in that cycle hung up on a peer that it had just heard.

## Fix

The monitor is stopped, and Ratis is told that a voter has always just answered. `Replication.isCutOff` judges in its place, and like `Peer` it leaves out the time for which its thread stood still.

## Test

`PausedMachineTest` stops three real sequencers at once. It failed before. With the same stops, `MemberChangeTest` then passed nine runs of nine, unchanged.

## Cost

Two more of Ratis's private fields. A leader that alone was frozen learns of its successor from its peers, a few milliseconds after it wakes.
