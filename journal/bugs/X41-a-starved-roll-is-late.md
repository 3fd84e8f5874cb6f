# X41: A roll is late under TLS, or on starved processors

Status: partly fixed.

Found by: the work that [journal 550](../550-what-a-planned-restart-costs.md) describes, and a reading of the drain.

## How it showed

One roll had waits of 40 s, and another ran out of time. Under TLS, a roll had waits of 21 s when handshakes were scarce.

## Cause

Starvation alone reproduces the first.

The second was the drain's. It closed 3,000 connections a second, however many handshakes the other front ends could make, and each client's orders then waited for its own.
[Standbys](P3-many-sessions-move-under-tls.md) hid that for the first front end only, since its drain and restart use them up.

## Fix

Under TLS a front end that is drained tells each client `ask_others`, and goes on serving it while it makes its handshake elsewhere. Released clients already act on that notice.
The rest are sent away once nobody has left for 10 s, or after a minute.

[The experiment](../../experiments/slow-handshakes/run) rolls 15 nodes under 1,500 sessions and 500 requests a second, behind a firewall that passes 100 new connections a second. The processors were shared with other work, and the runs were not all made in turns.

| Drain | Worst wait, ms | Late outcomes |
|---|---|---|
| Release 0.4.0 | 21,417 and 21,297 | 1,750 and 1,641 |
| A fixed notice of 5 to 15 s | 5,832 | 35 |
| **A notice for as long as clients leave** | 1,515 and 629 | None |

Without the firewall, the old drain was in time for 30,000 sessions at 15,000 requests a second, with a worst wait of 546 ms.

## Test

`RollUnderTlsTest`. Its first and last cases were seen to fail without the fix.

## Cost

Under TLS, a drain takes at least 10 s longer if a client ignores the notice. A library that leaves on the notice sends its unanswered requests again, where it used to wait for their outcomes.

## Still open

A roll on too few processors. With the whole venue and 15,000 sessions under TLS on three shared ones, the worst wait was 41 s on 0.4.0 and 82 s with the fix, in one run each. In the second, outcomes were late before any front end was drained.
A restarted node is cold, so this is [D23](D23-a-cold-venue-on-full-processors-is-late.md) and [P20](P20-a-front-end-with-keys-starts-too-slowly.md) again, and it has no test besides theirs.
