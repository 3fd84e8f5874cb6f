# CB3: ccxt's stream never had a bust

Status: fixed.

Found by: an outside test of the clients, at f7269d1f2.

## How it showed

`watchMyTrades` skipped a bust, and gave the fill before it again.

## Cause

ccxt keeps only four values of `execType` in that stream, and a bust had another.

## Fix

The stream calls it a `Trade`, and marks it by its `createType`. Reads keep `MovePosition`.

## Test

`AccountDocumentsTest`.

## Cost

A program that looked for `MovePosition` in the stream must look at `createType`.
