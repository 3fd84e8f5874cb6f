# M1: A price from before an outage counted as fresh after it

Status: fixed.

Found by: a model's review of the rules and the liquidator, at c2afe8e.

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

A second review closed what was left:

- A price sent about a minute into an unmeasured outage looked new after it, until that feed's next price. No step of venue time can prevent that, since the feed's clock has passed through every
  value that it could choose. So the feed's clock stops instead: a price is never stamped more than 50 s beyond the newest venue time that its sender has heard, and the step is 60 s. The library does so, and the protocol asks it of other feeds.
- A leader that had restarted could stamp from its log's time before it had heard a majority's clocks. It now waits for them.
- A suspect price never aged. One from before an outage confirmed a single wild price after it, and took the mark down by 30%. It now times out as an index does.

A third review found that the first of those trusted the front end's `time` notice. That was sent as soon as a leader was heard again, from an estimate that had run on through the whole outage. A feed then took a time that
the venue had never reached for the newest that it had heard, and its stamps had no limit until venue time got there. The notice now waits for a record.

An outage is measured by a majority's clocks. If a majority of them has lost the same time, nothing in the venue knows of it.

## Test

Five cases of `UntrustedPricesTest` failed before. The reproduction says "gone": the fund stays at $1,000,000, also when the sequencers are killed and not paused. With `core/scenarios/theft/old-price.patch` the search for theft finds it
again, both as a broken invariant and as a loss to the fund. `VenueClockTest.anOutageTooLongToBelieveStillOutlastsAnIndexPrice` failed before the step of a minute. 
Four more cases of `UntrustedPricesTest`, and `ObservedAtTest`, failed before the review's changes.

`UnmeasuredOutageTest`, `VenueTimeTest.aPriceThatHasWaitedLooksAtLeastAsOldAsItIs` and `UntrustedPricesTest.aSuspectPriceFromBeforeAnOutageDoesNotConfirmAWildOneAfterIt` fail without the second review's changes.
`VenueClockTest.aPriceSentDuringAnOutageTooLongToBelieveIsOldAfterIt` used to ask that venue time take a step of two days, which [D4](D4-wrong-clocks-threw-venue-time.md) forbids. It now asks that the step
outlast the latest stamp that a feed can give, and `UnmeasuredOutageTest` shows that stamp. `FrontEndFaultTest.afterAnOutageNobodyIsToldTheTimeUntilARecordHasShownIt` failed before the third review's change. The leader's wait has a test of `VenueClock` alone; the race was never seen in a cluster.

## Cost

Protocol: 8 bytes are appended to two requests, and a feed that does not use the library must fill them in. Rules and recorded histories changed in every version.
Availability: after an outage of a minute every perpetual needs a new price, and a feed whose times run ahead takes the trust from its books until a good price comes, [unless another is running](M12-one-wrong-feed-of-three.md).
After 55 s without a word from the venue, a feed's first price is refused. The `time` notice comes every 45 s instead of every minute, so that this does not befall an idle one.
