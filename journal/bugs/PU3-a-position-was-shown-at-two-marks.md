# PU3: A position was shown at two marks at once

Status: fixed.

Found by: an outside test as a new user, at f7269d1f2.

## How it showed

While the mark moved, up to 3.5% of reads had a liquidation price that was off by the move.

## Cause

The mark came from market data, and the profit and equity from the query.

## Fix

`PositionReport` has the mark at which it was valued, and the web server uses that. It falls back on market data for a flat position, and for a replica of release 0.6.0.

## Test

`RiskTest` checks the mark in the answer. The race itself was checked with the outside reproduction.

## Cost

Eight bytes for each position in an answer. `AccountStatement` has one more component.
