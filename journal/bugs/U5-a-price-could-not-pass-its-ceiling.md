# U5: A price that rose twenty times could not be set

Status: fixed.

Found by: a trial of a8213a42 as a new user.

## How it showed

The index was refused beyond the listing's highest price. Holders could not withdraw, nobody was liquidated, and the book could not be delisted.

## Cause

The ceiling keeps amounts inside 64 bits, and was fixed when the book was listed.

## Fix

`set-limits` raises the ceiling while the book trades, and may lower the limits on quantity to make room. A ticket is raised at half of the ceiling, and a page at four fifths. See [journal 240](../240-declared-price-feeds.md).

## Test

`PriceCeilingTest`.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

An operator must still act before the price gets there.
