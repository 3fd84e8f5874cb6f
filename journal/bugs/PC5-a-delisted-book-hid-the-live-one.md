# PC5: A delisted book hid the live one from ccxt

Status: fixed.

Found by: a comparison with Bybit's API, at 908eb3d2.

## How it showed

After a second ETH book had been listed and delisted, ccxt took `ETH/USD` for the dead one.

## Cause

`instruments-info` listed every delisted book, and ccxt keeps one book for each pair.

## Fix

A delisted book is left out if another has its pair, unless the request names it or its status. Other delisted books stay, since ccxt needs them to read their past.

## Test

`aDelistedBookHidesNoLiveOne` in `testing/ccxt/bybit.test.js`.

## Cost

None.
