# TC6: `cancel-all` on a halted book succeeded for a key that was over its rate

Status: fixed.

Found by: the second outside test of the clients. The order stayed, and filled when the book reopened.

## Cause

`RateLimit` and `AccountBlocked` were taken to mean that there was nothing to cancel. The core gives them in place of any other reason.

## Fix

As part of [WB10](WB10-an-order-filled-after-cancel-all.md), such a rejection proves nothing, and a query decides.

## Test

`cancelAllOverTheRateDoesNotTakeAHaltedBookForEmpty` in `testing/ccxt/version-four.test.js`, which `WebOnVersionFourTest` runs. From version 5 a halted book takes cancels, so the scene of that name in `requests.test.js` expects the order to be gone.
