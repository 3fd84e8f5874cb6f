# WB11: ccxt's paging swallowed the notice of a loss

Status: fixed.

Found by: the outside test of the web API. After a restore, `fetchMyTrades` with `paginate` repeated the refused request, and the next order went through.

## Cause

The key's first request of any kind used the notice up.

## Fix

Only a refused order lets a key trade again. [731](../731-telling-a-web-key-of-a-loss.md) has the rule. A cursor also no longer gets 10016 after a restart that has lost nothing.

## Test

`LossNoticeTest`, and both scenes of `testing/ccxt/loss.test.js`, which `WebAnswersTest` runs.

## Cost

A program can get 10016 more than once.
