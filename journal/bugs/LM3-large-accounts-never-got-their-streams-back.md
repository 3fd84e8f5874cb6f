# LM3: Large accounts never got their private streams back

Status: fixed.

Found by: a model's test of the venue's limits on real processes, at f7269d1f2.

## How it showed

12 accounts with 100,000 orders and four keys each asked for their streams together. After 90 s none had begun.

## Cause

Each key listed all of its account's orders, and all pages had to come within 10 s. The lists advanced evenly, so all failed together, and nothing was kept for the next try.

## Fix

A long list has a deadline only for each page, and all of an account's keys share it ([journal 1681](../1681-long-lists-of-orders.md)). A stream whose client has given up is kept for the next try. `order/realtime` lists in the same way. All 48 streams now began within 16 s, with no refusal, on five busy processors.

## Cost

An account with over 511 orders has its first page read twice, and may wait for one earlier list.

## Test

`SharedListingsTest`. It tests a new class, so only the script that found the bug was seen to fail without the fix.
