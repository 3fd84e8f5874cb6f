# LG1: A FIX order's Currency was ignored

Status: fixed.

Found by: a reading of FIX order entry.

## How it showed

An order for ETH-USD with Currency `EUR` was taken as if its price were in dollars. One that gave its quantity in dollars, as engines for currency pairs do, bought that many coins.

## Cause

The front end did not read tag 15, and did not know an instrument's assets.

## Fix

Replicas add each instrument's two assets to the notations, under keys that a front end of 0.4.0 ignores. Any other currency is rejected, and so is the quote asset in an order that calls its instrument a currency pair (`StatedCurrency`).

The quote asset alone is still accepted. The standard defines the field as the currency of the price, and engines that fill it in so have always been served rightly.

## Test

`FixOrdersTest.aCurrencyMustBeThatOfThePriceOrOfTheQuantity`.

## Cost

An engine that sends one Currency for every book has orders for other books rejected. Nothing is checked until a replica of this release has answered. The answer about notations is up to three times as long.
