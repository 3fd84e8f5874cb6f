# CA2: A later order cancelled a released stop-loss

Status: fixed from cluster version 7.

Found by: a tester of this round, on real processes.

## How it showed

A resting stop-loss gave way to a new plain sell while a further one stayed, if the account had 100 orders anywhere or the new sell was a quote.

## Cause

Plain orders were ranked only in small accounts, and never for a quote.

## Fix

They are ranked in any account, and the request pays for the look. An order that would only rest, and could fit only at a stop-loss's cost, is rejected.

## Cost

While a stop-loss rests, quotes on its side can be refused.

## Test

`StopLossTest.aLargeAccountsLaterOrderDoesNotTakeFromOneThatRests` and `norDoesAQuote`.
