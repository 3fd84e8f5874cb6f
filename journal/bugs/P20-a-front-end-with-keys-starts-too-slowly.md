# P20: A front end can take over 2 s to start, above all with keys

Status: partly fixed.

Found by: the outsider.

## How it showed

In the outsider's `front-end-killed tls=1`, with 360 sessions and processors that were 75% busy, a restarted front end took logins after 3.0 s. It takes 1.3 s without keys. Of the 3.0 s, 2.2 passed before its first line of log, and the rest in its first handshakes with other nodes.
Without keys, at five times as much load as processors, one run of the audit had first logins after 2.12 and 2.32 s. A later run passed. On processors that were 99% busy the outsider measured 7.0 s. [Journal 180](../180-a-small-venue-and-a-quick-start.md) had already measured up to 2.3 s with keys.

## Cause

A start with keys takes about 4 s of processor time, in loading, interpreting and compiling code. So it is in time only if the front end has more than two processors to itself.

## Fix

A log of loaded classes showed that reading the keys took 0.9 s of a start's 2.3. Netty's context for the admin port started Bouncy Castle for a probe, and each of five contexts stretched an empty password for a key store in memory. Both are gone.
In five alternating pairs on five busy processors, all ports were open after 1.62 to 2.15 s against 1.95 to 2.73, with medians of 1.78 and 2.09. Processor time fell from 4.0 s to 3.1.

`-XX:CompileThresholdScaling=3` saved about 0.4 s, and skipping the verification of classes about 0.25 s, in two runs each before that change. Neither was kept: the first delays the compiler in a new front end's first flood, and the second gives up a safeguard.
A spare process that waits with its classes loaded has not been tried.

Loading the JDK's TLS on a further thread was tried, in five alternating pairs of starts on six shared processors. It took 1.67 to 2.22 s against 2.06 to 2.15, and as much processor time. That does not keep the promise on a busy machine, and
would slow the start without keys, so it was left out.

[Java 25's ahead-of-time cache](../../experiments/class-archive/front-end) was tried too, on the front end of `up --tls`, in three alternating pairs on busy processors. Until its ports opened it used 4.32, 4.96 and 4.90 s of processor time, against 5.42, 5.28 and 5.14.
The test allows 1 s, so a tenth less does not pay for a training run and 38 MB in each installation.

## Test

`StartWithKeysTest.aFrontEndIsReadyInTimeOnHalfAProcessor` is expected to fail. It counts processor time, so that the machine's other work does not decide it. `itNeitherStartsBouncyCastleNorStretchesAPassword` failed before the fix.

## Cost

None.

## Still open

On a busy machine a restarted front end takes over 2 s to accept logins, and longer with keys, while its clients trade at the others: `StartWithKeysTest.aFrontEndIsReadyInTimeOnHalfAProcessor`.
