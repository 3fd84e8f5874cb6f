# M1: A price from before an outage counted as fresh after it

Status: partly fixed.

## How it showed

A price was sequenced 40 s after an honest feed had sent it, and made the index trusted again. Two accounts that knew of a fall traded at it, and withdrew $1,920,600 having paid in $966,000.

## Cause

`IndexPrice` had no time, so its age was counted from its sequencing. A listing's typed price was trusted in the same way.

## Fix

Both carry `observedAt`, which the Java library fills in once, when the request is made. The index ages from then. A price is refused if it is over 5 s old, as far ahead, or
over 1 s older than the index. A price feed must give the time. An operator's own client may send 0, and so vouch for a price whenever it arrives; our library and commands never do.

We considered trusting no listing before its first price. A listing's price is the operator's word, as `set-index` is, so it ages in the same way instead.

The rule measures age in venue time. When every sequencer has been down, and the outage was over a day or no two of their clocks agree, venue time [runs on from the log](../../docs/sequencer.md#venue-time).
It then moves on by a minute, if a majority of the clocks says that so much has passed, which outlasts the default timeout. If those clocks were wrong, venue time stays that far ahead.

**Still open:** after such an outage, an index whose timeout is longer than a minute is trusted for the rest of it, or until the feed's first new price.

## Test

Five cases of `UntrustedPricesTest` failed before. The reproduction says "gone": the fund stays at $1,000,000, also when the sequencers are killed and not paused. With `core/scenarios/theft/old-price.patch` the search for theft finds it
again, both as a broken invariant and as a loss to the fund. `VenueClockTest.anOutageTooLongToBelieveStillOutlastsAnIndexPrice` failed before the step of a minute. For what is still open, `anOutageTooLongToBelieveOutlastsALongTimeoutToo` is expected to fail.

## Cost

Protocol: 8 bytes are appended to two requests, and a feed that does not use the library must fill them in. Rules and recorded histories changed in every version.
