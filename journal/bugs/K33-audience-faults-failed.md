# K33: `audience-faults.toml` failed, with the subscribers of a lost front end 3.3 to 12.7 s behind

Status: partly fixed.

## How it showed

5,050 subscribers moved when a front end was paused, and again when one was killed.

## Cause

Those of [F11](F11-a-mass-move-was-late.md) and [F14](F14-a-move-waited-for-history.md).

## Fix

Theirs. Every subscriber now moves at its first attempt. What is left of the wait is that a thread takes about 30 logins and serves 48 connections in a cycle, so that live feeds are not held up, and on a busy machine it makes few cycles.
Larger turns would trade one delay for the other, and have not been tried, since that takes an idle machine to judge. Under TLS the handshakes come on top, with 1,024 places to wait in ([P3](P3-many-sessions-move-under-tls.md)).

## Test

The tests of F11 and F14 show each cause in stepped time. The workload itself has not yet been seen to pass. It was run twice, on six processors of a machine with a load average of 140 to 160, and failed both times: the worst lag
was 2.3 s before the last fix and 2.9 s after it. A review ran it once more, on six processors at a load average of 100 to 130. The pause passed, and after the kill the worst lag was 2.1 s. It has to be run on a machine with nothing else to do.

In stepped time 5,050 subscribers have their books in time from a thread that makes 1,000 cycles a second (`StrangersTest.aCrowdHasItsBooksInTimeFromAThreadWithTimeToSpare`), and not from one that makes 90, as was traced on a busy machine.

## Cost

None beyond theirs.

## Still open

When 5,000 subscribers lose their front end at once and the next one is short of processor time, some are over 2 s behind, though nothing that they get is wrong: `StrangersTest.aCrowdHasItsBooksInTimeFromABusyThread`.
