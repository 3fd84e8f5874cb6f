# TC2: Lookups held up a `cancel-all` and the balance

Status: fixed.

Found by: the second outside test of the clients. Ten lookups of unused `orderLinkId`s took a second each, in turn, and a `cancel-all` of stops behind them failed.

## Cause

Each lookup waited for the history on the key's one thread, up to the time at which it began to run.

## Fix

That of [WB9](WB9-a-hung-database-hid-balances.md). Each lookup also notes at once how far the history must come, so their waits overlap.

## Test

`balancesDoNotWaitBehindReadsOfTheHistory` in `testing/ccxt/outages.test.js`, which `WebAnswersTest` runs.
