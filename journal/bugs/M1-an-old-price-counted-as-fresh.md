# M1: A price from before an outage counted as fresh after it

Status: fixed.

## How it showed

A price was sequenced 40 s after an honest feed had sent it, and made the index trusted again. Two accounts that knew of a fall traded at it, and withdrew $1,920,600 having paid in $966,000.

## Cause

`IndexPrice` had no time, so its age was counted from its sequencing. A listing's typed price was trusted in the same way.

## Fix

Both carry `observedAt`, which the Java library fills in once, when the request is made. The index ages from then. A price is refused if it is over 5 s old, as far ahead, or
over 1 s older than the index. A price feed must give the time. An operator's own client may send 0, and so vouch for a price whenever it arrives; our library and commands never do.

We considered trusting no listing before its first price. A listing's price is the operator's word, as `set-index` is, so it ages in the same way instead.

The rule measures age in venue time. So it needs venue time to take an outage's length in one step, as it does unless an outage of over a day is waiting for `accept-time`.

## Test

Five cases of `UntrustedPricesTest` failed before. The reproduction says "gone": the fund stays at $1,000,000. With `core/scenarios/theft/old-price.patch` the search for theft finds it
again, both as a broken invariant and as a loss to the fund.

## Cost

Protocol: 8 bytes are appended to two requests, and a feed that does not use the library must fill them in. Rules and recorded histories changed in every version.
