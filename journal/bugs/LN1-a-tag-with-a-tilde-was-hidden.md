# LN1: The web API hid every tag that began with a tilde

Status: fixed.

Found by: a reading of the web server.

## How it showed

An order with the tag or ClOrdID `~grid` had an empty `orderLinkId` on the web, and could not be found or cancelled there by that name.

## Cause

The server tags an unnamed order with `~` and 35 digits of its signature. It took every tag with that first character for one of those, although the other protocols allow it.

## Fix

Only a tag of exactly that form is hidden, and only such an `orderLinkId` is refused. A program that gives that very form through another protocol still has it hidden.

## Test

`anotherProtocolsTagMayBeginWithATilde` in `testing/ccxt/reads.test.js`.
