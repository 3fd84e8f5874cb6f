# WB6: An account's keys starved each other

Status: fixed.

Found by: the outside test of the web API. Of 40 keys that each read once a second, some waited 10 s and got 503.

## Cause

Each key kept its connection for queries for 3 s after a read, and an account may have 16 at a front end.

## Fix

A server keeps connections for four keys of an account. The others close theirs as soon as they have nothing to ask, or after 250 ms. That also leaves room for other servers and for the account's own programs. The reproduction's longest read then took 0.6 s.

## Test

`anAccountsKeysLeaveRoomForEachOther` in `testing/ccxt/guards.test.js`, which `WebAnswersTest` runs.

## Cost

A fifth key pays for a login at each read.
