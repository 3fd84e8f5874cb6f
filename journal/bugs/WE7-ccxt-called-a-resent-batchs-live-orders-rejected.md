# WE7: ccxt called the live orders of a resent batch rejected

Status: fixed, except while the history cannot answer, and for a buy by amount that has emptied the book.

Found by: an outside test of the web API, at f7269d1f2.

## How it showed

A batch had no known outcome, and was sent again as the answer asked. ccxt gave both orders the status `rejected`, and both were on the book.

## Cause

ccxt calls an order of a batch rejected whatever its code, and a duplicate had 110072. So had a copy that was merely too late or over the rate, which says nothing about the first.

## Fix

A copy of an accepted order has the code 0 and that order's ID. The server first looks the order up, since 0 would be a wrong answer for other terms under a used ID. Those keep 110072, as does an ID that comes twice in one batch.
A refusal that is only of this copy fails the whole batch.

An order that has stops, or has since been triggered, amended or cut, is compared with its acceptance in the history (`AskedOrder`). Nothing keeps the amount of a buy by amount, so that counts as a copy if the order has spent all but two lots of it.

## Test

`aResentBatchCallsNoAcceptedOrderRejected` in `testing/ccxt/bots.test.js`.

## Cost

A query for each duplicate in a batch, and a read of the history for those that the query does not settle. A program that looked for 110072 in a resent batch now finds 0.
