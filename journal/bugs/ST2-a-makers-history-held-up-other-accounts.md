# ST2: A market maker's `order/history` failed, and held up other accounts

Status: fixed.

Found by: a test of each interface under load, at 908eb3d2.

## How it showed

With 1.55 million fills in the account, a page of orders always timed out. Sixteen such keys made another account's reads take 6.9 s.

## Cause

Each order searched all of the account's fills during its life, and the keys of one account could fill the server's eight threads for the history.

## Fix

Fills have an index by order, and an order with many has a stored total ([journal 902](../902-totals-of-an-orders-fills.md)). An account has two of the threads at most.

## Test

`FillTotalsTest`, `TurnsTest`, and `TroubledDatabaseTest.whoeverCouldReadFillsCanReadTheirTotalsAfterAnUpgrade`.

## Cost

Two more indexes, which make a fill about a fifth dearer to write. An order's amendments are still read one by one.
