# U6: Trailing zeros in a tick or a lot changed the market, or were refused

Status: fixed.

Found by: a trial of a8213a42 as a new user.

## How it showed

With `--lot 1.00000000`, as other venues publish it, an order for 20,000 coins got `InvalidQuantity`, though it was accepted with `--lot 1`. `--tick 0.01000000 --lot 0.00100000` could not be listed at all.

## Cause

`list-instrument` took a book's decimals from how many digits had been typed. Quantities are at most 10^12 units, so each needless decimal cost a factor of ten.

## Fix

`Decimals.places` counts the places that the value needs. No other decimal number depended on its spelling. Blanks around a number are now ignored too, and a comma is refused with a message that says what to write.

Options that take a whole number refuse a point, and say so. We did not let `2.000` stand for 2, since half the world writes two thousand that way, and a rate limit that is wrong by a factor of 1,000 would go unnoticed.

## Test

`ListingTermsTest.trailingZerosChangeNoTerm` pads every term of spot and perpetual listings, and compares what the core lists. It failed without the fix, as did the new cases of `DecimalsTest` and `WholeNumbersTest`.

## Cost

A script that lists with `--tick 0.10` now gets a book with one decimal of price, where it got two. Clients look the decimals up, and books that are already listed keep theirs.
