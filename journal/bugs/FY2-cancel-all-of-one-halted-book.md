# FY2: A `cancel-all` of one halted book failed even if nothing was open

Status: fixed.

Found by: the outside test of the web API, as a lead.

## How it showed

On cluster version 4, a `cancel-all` that named a halted book got 170210 without the book's symbol. So did an account that had no orders there. The manual promises that code only if orders remain, and with the symbol.

## Cause

`CancelAll` passed the venue's rejection straight on if the request named a symbol.

## Fix

That special case is gone, so a query decides whether orders remain. While no query is answered, such a request now takes 5 s and says that its outcome is unknown.

That alone left a key with a low rate without an answer, since every cancel of a round had to get the true reason, and all but one got `RateLimit`. One such rejection for each book is now enough.

## Test

`cancelAllSaysWhatAHaltedBookKeeps` in `testing/ccxt/version-four.test.js`.
