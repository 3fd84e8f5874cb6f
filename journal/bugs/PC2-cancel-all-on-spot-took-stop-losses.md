# PC2: `cancel-all` on spot cancelled stop-losses

Status: fixed.

Found by: a comparison with Bybit's API, at 908eb3d2.

## How it showed

A program that cleared its orders on spot lost its stop-loss too. At Bybit it keeps that, unless it gives an `orderFilter`.

## Cause

The filter's default was everything, in every category. And on a book that the server had only just heard of, any filter was ignored.

## Fix

On spot the default is `Order`. A new book is filtered like any other. The new filter `All` asks for what the default was. Single cancels go out 2,048 at a time, since a session may wait for only 16,384.

We did not use a mass cancel on books where the list shows no stop, since that would take a stop that is placed meanwhile. A mass cancel that spares stops needs a new field and new state in the core, and the list would still be needed before that version is active.

## Test

`cancelAllOnSpotKeepsStops` and `evenOnABookThatHasJustBeenListed` in `testing/ccxt/bybit.test.js`. `nothingTradesAfterCancelAll` now cancels its 31,000 orders in both ways.

## Cost

Without `All`, a `cancel-all` on spot needs a query to be answered, and sends one cancel for each order.
