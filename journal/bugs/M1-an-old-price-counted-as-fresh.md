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

**Still open:** the rule measures age in venue time. When every sequencer has been down, and the outage was over a day or no two of their clocks agree, venue time [runs on from the log](../../docs/sequencer.md#venue-time).
The old indexes are then trusted for the rest of their timeout, or until the feed's first new price. A step of a minute would mend that, but would leave venue time ahead for good if the clocks were wrong. So would
stamping nothing until the time is known, but one wild clock of two would then stop the venue.

## Test

Five cases of `UntrustedPricesTest` failed before. The reproduction says "gone": the fund stays at $1,000,000, also when the sequencers are killed and not paused. With `core/scenarios/theft/old-price.patch` the search for theft finds it
again, both as a broken invariant and as a loss to the fund. For what is still open, `VenueClockTest.anOutageTooLongToBelieveStillOutlastsAnIndexPrice` is expected to fail.

## Cost

Protocol: 8 bytes are appended to two requests, and a feed that does not use the library must fill them in. Rules and recorded histories changed in every version.
