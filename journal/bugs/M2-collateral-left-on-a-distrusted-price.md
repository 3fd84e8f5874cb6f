# M2: Collateral could leave at a mark that the venue itself distrusted

Status: fixed.

Found by: a model's review of the rules and the liquidator, at c2afe8e.

## How it showed

While a feed was down or a price suspect, a long with no leverage withdrew $4,296,000, or bought coins with it. The fund then paid $940,548.

## Cause

Only opening orders on that same book asked whether its index was trusted.

## Fix

An account with an exposure on such a book is *unpriced*. It can withdraw and spend no dollars, and opens nothing on any perpetual. It can still close, but only as an account below initial
margin can, at no more than the maintenance margin that this frees. A perpetual with open interest is not delisted at such a price. `DistrustedBooks` keeps the check to a few words for each order.

Orders that were accepted before stay on the book, since their margin was paid at a trusted price. They count in the bound for a gap, as positions do.

## Test

Six cases of `UntrustedPricesTest` failed before. The reproduction says "gone". The search for theft finds it again with `core/scenarios/theft/unpriced-collateral.patch`.

## Cost

Availability: while one book's index is stale or suspect, everybody with a position or an order there can only close on the others too. A market maker gets out of that by cancelling and closing there.
