# TC7: An `orderLinkId` with a semicolon found another order

Status: fixed.

Found by: the second outside test of the clients. Looking up `grid;1` gave the order `grid`.

## Cause

ccxt escapes nothing in a query, and Vert.x split it at semicolons. A plus sign became a space, which was stripped, and the rest after an ampersand was ignored.

## Fix

Semicolons and plus signs stand for themselves. A piece without `=` is refused. An unescaped `%31` cannot be told from an escaped `1`, so the manual says to keep `%` out of IDs that ccxt looks up.

## Test

`aLinkIdFindsItsOwnOrderOrIsRefused` in `testing/ccxt/reads.test.js`, which `WebAnswersTest` runs.
