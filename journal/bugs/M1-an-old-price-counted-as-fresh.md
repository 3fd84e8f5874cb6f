# M1: A price from before an outage counted as fresh after it

Status: partly fixed.

## How it showed

A price was sequenced 40 s after an honest feed had sent it, and made the index trusted again. Two accounts that knew of a fall traded at it, and withdrew $1,920,600 having paid in $966,000.

## Cause

`IndexPrice` had no time, so its age was counted from its sequencing. A listing's typed price was trusted in the same way.

## Fix

Both carry `observedAt`, which the Java library fills in once, with the time of the call. The index ages from then. A price is refused if it is over 5 s old, as far ahead, or
over 1 s older than the newest one seen. A price feed must give the time. An operator's own client may send 0, and so vouch for a price whenever it arrives; our library and commands never do.

We considered trusting no listing before its first price. A listing's price is the operator's word, as `set-index` is, so it ages in the same way instead.

The rule measures age in venue time. When every sequencer has been down, and the outage was over a day or no two of their clocks agree, venue time [runs on from the log](../../docs/sequencer.md#venue-time).
It then moves on by a minute, if a majority of the clocks says that so much has passed. If those clocks were wrong, venue time stays that far ahead.

A review found four more ways for an old price to pass as new, and mended them:

- An index whose timeout was over a minute outlived such an outage. A gap of a minute between records now ends the life of every index.
- A feed's clock runs on through such an outage, so of the prices that waited, those from about a minute into it looked new, and were trusted for a whole timeout. The later ones look
  as if from the future, and the first of those now ends the index's life.
- A late price from a second feed ended the doubt that a newer, suspect one had raised, and prices that were each a second older could walk the index back. Both were compared with the index's own time.
- The library stamped a price when its session's thread took it. A call that had waited for room through an outage, behind 65,536 others, was stamped afterwards.

## Test

Five cases of `UntrustedPricesTest` failed before. The reproduction says "gone": the fund stays at $1,000,000, also when the sequencers are killed and not paused. With `core/scenarios/theft/old-price.patch` the search for theft finds it
again, both as a broken invariant and as a loss to the fund. `VenueClockTest.anOutageTooLongToBelieveStillOutlastsAnIndexPrice` failed before the step of a minute. 
Four more cases of `UntrustedPricesTest`, and `ObservedAtTest`, failed before the review's changes.

## Cost

Protocol: 8 bytes are appended to two requests, and a feed that does not use the library must fill them in. Rules and recorded histories changed in every version.
Availability: after an outage of a minute every perpetual needs a new price, and a feed whose times run ahead takes the trust from its books until a good price comes.

## Still open

After an outage that venue time cannot measure (every sequencer down for over a day, or no two of their clocks agreeing), a price or a listing that was sent about a minute into it, and has waited since, looks new.
It is trusted until that feed's next price arrives, or for its timeout if none does: `VenueClockTest.aPriceSentDuringAnOutageTooLongToBelieveIsOldAfterIt`.
