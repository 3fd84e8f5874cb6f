# FX2: A FIX order that does not rest traded after its expiry

Status: fixed.

Found by: an outside test of the clients, at f7269d1f2.

## How it showed

A market order with an ExpireTime of an hour ago was filled, and so was one with `126=soon`.

## Cause

The core takes an expiry only for an order that rests or waits, and the front end dropped any other. One list of honoured tags also served all kinds of request, so each had some that nothing read.

## Fix

The expiry of a market order that is good till date brings its deadline forward. With any other TimeInForce an expiry is refused, as the manual said.
Each kind of request has its own list. A mass cancel's description of its book is checked like an order's. A tag that is allowed only with certain values, and a term of a CollateralAssignment, may be given once.

## Test

`OrderFieldsTest`, and `FixOrdersTest.aMarketOrderDoesNotOutliveItsExpiryEither`.

## Cost

An engine that sent such a term by habit now has the request rejected, and Text names the tag.
