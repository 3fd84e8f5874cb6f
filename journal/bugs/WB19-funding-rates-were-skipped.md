# WB19: Funding rates were skipped

Status: fixed.

Found by: a reading of ccxt's source. With a funding interval under a minute, `fetchFundingRateHistory` since a time gave later rates than the first.

## Cause

ccxt works out the end of its range from the interval in whole minutes, and the server gave the newest rates of that range.

## Fix

With a `startTime` it gives the oldest.

## Test

`fundingRatesGoOnFromTheTimeAskedFor` in `testing/ccxt/reads.test.js`, which `WebAnswersTest` runs.

## Cost

A program that pages backwards must leave `startTime` out.
