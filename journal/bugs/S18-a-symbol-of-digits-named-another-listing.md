# S18: A symbol of up to four digits named another listing

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

An instrument was listed as `3`. `delist 3` then closed BTC-PERP, which had the ID 3, for good.

## Cause

Commands take digits for an ID, and the rules allowed them as a symbol.

## Fix

The rules refuse a symbol of digits alone, so no client can list one. A command that is given an ID says `Instrument 3`.

## Test

`ListingsTest.symbolsAreUniqueAndPlain` and `VenueCommandsTest.aSymbolCannotPassForAnotherListingsId`, seen to fail first. The reproduction says "gone".

## Cost

A rule has changed, in both versions.
