# Z11: A FIX front end that hung kept its sessions' orders for 15 s

Status: fixed.

Found by: a comparison of the manual with the promises.

## How it showed

With `clearing` in a process of its own, a pause of that process left orders with cancel-on-disconnect open for 15 s. The promise is 3 s.

## Cause

To its desk, a FIX front end is an ordinary client, which may be silent for 15 s.

## Fix

A client can ask its desk for a shorter limit, with the debug packet `patience`. A FIX front end asks for nine tenths of `gateway_timeout_ms`, and sends six heartbeats in that time. The desk counts the last 300 ms only from when it has noticed the silence, so that its own stall ends nobody's login.

A front end that wakes from a stall logs in again only once it has seen whether its engine has moved.

## Test

`FixDisconnectTest.cancelOnDisconnectActsInTimeIfTheFrontEndHangsAndNotBefore`.

## Cost

An idle FIX session sends its desk two heartbeats a second. A desk of release 0.4.0 ignores the packet, and keeps to 15 s.
