# K18: A hedged pair can fill a book's limit of open interest, and keep others from opening positions

Status: partly fixed. About a hundred accounts together can fill a book's open interest, so that others can only close.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

For $37,476 in fees, two accounts took opposite positions as large as the limit. K18's floods are in [M11](M11-requests-walked-every-position.md) and [F13](F13-hang-ups-queued-snapshots.md).
A session that the operator has given no rate limit can also still send useless requests as fast as it could trade; a rate limit ends that. Its sweeps are limited in any case ([O10](O10-sweeps-cost-nothing.md)).

## Cause

The limit bounds what a gap can cost the fund, and what the amounts can come to. The core cannot tell a hedged pair from two strangers.

## Fix

We tried keeping the last quarter of the limit for takers whose exposure stays under a thousandth of it. That stopped the pair. But with a third account the limit was full again after 250 rounds: the small one takes from the
short's resting order, and closes into the long's. Neither step can be refused, since the first is what the quarter is for and anybody may close. So it would cost honest traders a quarter of the limit for nothing, and was not kept.
Counting resting orders against the limit would close that way, and let anybody with margin keep makers from quoting without paying a fee.

No rule can end it. The limit must exist, and colluding accounts send the same records as strangers who happen to want those positions, so whatever lets strangers reach the limit lets them. A rule can only set how many accounts it takes, and
the listing already does: `2 × maxOpenInterest / maxQuantity`. (A charge for holding positions on a full book could also make it dearer, but honest holders would pay that too, and it would refuse nobody.) No money moves, everybody can still close, and every request has its outcome in time.

So `list-instrument` now sets a perpetual's `maxQuantity` to a fiftieth of the limit, unless it is told otherwise. It takes a hundred accounts, each opened by the operator, to fill such a book.

## Test

`ListingTermsTest.byDefaultItTakesFiftyLongsToFillTheOpenInterest` failed without the fix. `OpenInterestTest` shows that a pair then keeps nobody out, and that a hundred accounts do.

## Cost

A position in a book with all the defaults can be worth $1.25 million at the listing price, where it could be worth $62 million. An operator who wants more raises `--max-open-interest`. Books that are already listed keep their terms.
