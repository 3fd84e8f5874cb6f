# WB9: A hung database hid the balances

Status: fixed.

Found by: the outside test of the web API. With PostgreSQL paused, eight reads of fills held a read of the balance for over 40 s.

## Cause

A key's reads shared one thread, which waited for the database.

## Fix

A read first asks the venue, and then waits for the history in a queue of its own, for at most 15 s from its arrival.

## Test

`balancesDoNotWaitBehindReadsOfTheHistory` in `testing/ccxt/outages.test.js`, which `WebAnswersTest` runs.
