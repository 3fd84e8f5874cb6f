# CG1: A long backlog outlasted the date of a stall

Status: fixed.

Found by: a tester, on real processes with TLS.

## How it showed

A front end was paused for 2.2 s, while 20 sessions each sent 1,200 orders with a deadline of 0. Some were accepted 3.6 s after they had reached its sockets.

## Cause

A desk dated orders from before a stall only for 100 ms, but one read takes 64 KB of a socket.

## Fix

A session that brings 4 KB of such orders in that time keeps the date for 2 s (`StalledInput`). A date for the whole desk would have let one flood keep everybody's orders late.

## Test

`ResentOrdersTest.howeverManyReadsItTakesToReachIt`.

## Cost

Such a session can have fresh ones rejected for up to 2 s. Orders with a deadline take no more time.
