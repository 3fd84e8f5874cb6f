# T8: Slow members never finished an election, and `DurabilityTest`'s tracer starved them

Status: fixed.

Found by: `DurabilityTest`, which failed once at a load average above 130 and then passed ([204](../204-a-quick-build.md)). Its message was not kept.

## How it showed

On two processors beside four busy loops it failed each time: the venue was not ready after 120 s, because it had no leader. Beside a busy build it once failed because a login did not arrive in time.

## Cause

There were two.

- Every send of nine processes stops until strace's one thread has noted it. At about 5,000 lines a second, that thread ran for 2.9 s and waited for a processor for 2.0 s in every five, on a machine with other work. With a smaller share, each hop took up to seconds.
- A round of an election lasted 400 to 500 ms, however often it had run out. Answers that took longer were thrown away for ever. One sequencer stood in terms 1 to 6 before it won.

## Fix

Each round that runs out makes the next twice as long, up to eight times. The test raises the tracer's priority, where it may; its limits, load and assertions are unchanged.

## Test

`ElectionTest.slowVotersStillElectIt`. With both changes, `DurabilityTest`'s venue traded to the end in both of two runs beside the four busy loops. They were not tried apart.

## Cost

A candidate that waits for a frozen voter waits up to a second, when its link is given up, and not half a second. That is only from its second round on.

The tests that reached into Ratis [went with it](../1040-the-sequencer-runs-its-own-raft.md). `RulesTest.votersThatAnswerAfterTheLongestTimerStillElectIt` has their place.
