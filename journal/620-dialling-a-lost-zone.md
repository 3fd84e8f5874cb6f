# 620: Dialling a lost zone

## Problem

While a zone of `target.toml` was cut off, the worst wait of nearly every second was 0.8 to 1 s, and it fell to 135 ms in the second in which the zone came back ([580](580-the-target-again.md)).
Of the refused orders, 72 came later than 2 s after the cut. Only one of those seconds had a wait above a window's 1,250 ms, of 1,450.

## Cause

Two hundred sessions a second reconnect by choice, and a third of them dial the lost zone. A dial that TCP had not connected got the same 700 ms as a front end that owes an answer.
Leaving it also counted as a move for silence, and after two of those within 30 s a session doubles its patience. That makes 1,400 ms, which is longer than its window.

## Options

In `LostZoneTest` each of 100 sessions reconnects eight times, a second apart, while a third of the front ends are out of reach. Time is simulated. Each row adds to the one before.

| Change | Without TLS: longest wait, and orders refused | With TLS |
|---|---|---|
| None | 2,810 ms, 220 | 2,340 ms, 166 |
| A session scouts once TCP has not connected for 100 ms, and keeps that dial, as in Happy Eyeballs. The move counts for nothing, since no login was sent | 294 ms, 0 | Not run by itself |
| Its first scout goes to the front end that it has just left | 110 ms, 0 | Not run by itself |
| It does not log in on a standby that has left a heartbeat unanswered | 110 ms, 0 | 110 ms, 0 |

The first form of the last change looked only at the newest heartbeat, and left a wait of 709 ms just after each.

A cycle of the client's own thread counts for at most 35 ms of the 100. A thread that is moving thousands of sessions has long cycles, and would otherwise double its handshakes just then.

| Not built | Why |
|---|---|
| A session remembers which front ends were out of reach | Most sessions had never dialled the lost zone before |
| `changeGateway` keeps the old connection until the new one answers | The workloads use it to stand for a connection that breaks |

## On separate machines

In one run of `target.toml` at 75b0a40a, the worst wait of each second from the cut's fourth on was 211 to 417 ms. It still had 55 orders refused later than 2 s after the cut, all in its third second. That cut took 0.6 s to reach every machine.

## What is left

A client that is over 100 ms away opens a few TCP connections that it does not need, at each dial. Under TLS, a standby that was lost within the last 7 s may still look alive, and costs a session that reconnects 700 ms.
