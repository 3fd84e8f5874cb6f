# LG5: A new `QueryClient` waited for a lost record

Status: fixed.

Found by: a reading of the fix of [LB4](LB4-a-query-client-was-stuck-after-lost-history.md).

## How it showed

A program made a client after a restore, and gave `atLeast` the number of an outcome that had been lost. Every call waited 10 s and blamed the venue.

## Cause

The client looked for a loss only if some other timeline had answered it before.

## Fix

It now does so at any timeline that has not answered it, including its first.

## Test

`RiskTest.aClientWhoseRecordIsLostIsToldOnceAndThenAnswered`, whose second case failed before.

## Cost

A new client that names a number which never existed gets `HistoryLost` too.
