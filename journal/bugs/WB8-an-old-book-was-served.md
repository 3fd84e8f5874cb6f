# WB8: An old book was served as new

Status: fixed.

Found by: the outside test of the web API. With the links for market data dropping packets, an ask was still shown 7 s after it had traded.

## Cause

The feed counted as served until the client gave its connection up, after 5 s of silence. A slow link had no bound.

## Fix

The server keeps subscribing to instrument 0, which a front end refuses at once, behind the data that it has already sent. Books are as new as the last such probe that has been answered. Counting heartbeats would not have noticed a slow link.
REST answers are also refused as soon as the front end says that it is unavailable. The reproduction's ask was then last shown after 1.9 s.

## Test

`aSilentFeedsBookIsRefusedAfterTwoSeconds` in `testing/ccxt/outages.test.js`, which `WebAnswersTest` runs.

## Cost

Ten small requests a second. The probe does not measure data that still waits inside the front end, as just after a move to another.
