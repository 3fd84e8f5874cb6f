# PB1: Listing a symbol again hid its earlier fills and orders

Status: fixed.

Found by: the outside test of the public commands. After `delist` and `list-instrument`, reads for the symbol gave empty lists.

## Cause

A symbol stood for its newest book only.

## Fix

In reads it stands for every book that has had it. Trades, candles and funding rates are joined in decimals, since the books may count in different units. A ticker is still of the present book.

An `orderLinkId` that has been used again now finds its newest order on the books that were asked about. In a history that begins with opening balances, fills are also found by the `orderId` of an order that was open then. Those two have no test.

## Test

`aSymbolThatIsListedAgainKeepsItsPast` in `testing/ccxt/reads.test.js`, which `WebAnswersTest` runs.
