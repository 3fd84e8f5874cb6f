# BO6: A relisted book got no prices from running feeds

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

After a book had been delisted and listed again, every `price-feed` went on sending to the old one.

## Cause

The listings were read again only for an unknown symbol.

## Fix

A rejection has them read again too. That now happens in the background, so a venue that answers no query stops no book's prices.

## Cost

One query every 5 s while any price is rejected.

## Test

`PriceRelayTest`.
