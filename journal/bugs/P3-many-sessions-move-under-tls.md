# P3, K28: Under TLS, thousands of sessions cannot all move within 2 s

Status: partly fixed.

## How it showed

With 11,000 to 16,000 sessions, the loss of a front end gave waits of 2.3 to 11 s.

## Cause

Handshakes were abandoned and made again. Besides, a machine makes about 5,000 a second, and fewer in a front end that has just started.

## Fix

The first cause is gone with [O3](O3-clients-gave-up-their-scouts.md), so a move takes about as long as its handshakes do. The second remains: a killed front end with more sessions than the others can greet in about 1.5 s, or a frozen one in about 1 s, still breaks the limit. That needs each client to keep a second connection that has made its handshake, and front ends to have the files for it.

## Test

`MovingTest.everybodyMovesInTimeHoweverLongTheQueueForHandshakes` is expected to fail. The reproduction needs 24 processors, and was not run again.

## Cost

That of O3.

## Still open

Under TLS, the sessions of a lost front end wait over 2 s if they are more than the others can greet in about a second, which is some thousands. On full processors the handshakes feed on themselves, and waits have reached 48 s: `MovingTest.everybodyMovesInTimeHoweverLongTheQueueForHandshakes`.
