# WB10: An order filled after `cancel-all` had succeeded

Status: fixed.

Found by: the outside test of the web API. One of 60,000 bids was filled after the answer.

## Cause

A mass cancel that said `unfinished` was taken for done. So was one that a halted or uncrossing book had rejected, and a book that had been listed in the last second got none.

## Fix

`CancelAll` goes on in rounds until an outcome or a query shows that nothing is left, and says after 5 s that the outcome is unknown. Orders that a closed book keeps are reported with 170210.
Without a symbol it also waits for listings that are as new as the request. `listIsComplete` says whether the answer names every cancelled order, since a listing that had failed looked like an empty one.

## Test

`nothingTradesAfterCancelAll`, `cancelAllReachesAHaltedBook` and `cancelAllReachesABookThatHasJustBeenListed` in `testing/ccxt/requests.test.js`, which `WebAnswersTest` runs.

## Cost

Without a symbol the answer comes about 100 ms later, though the cancels do not. A later round also cancels orders that were placed meanwhile. Once queries have gone unanswered for 10 s, it covers only the books that the server knows. Each empty book still costs one request of the key's rate.
