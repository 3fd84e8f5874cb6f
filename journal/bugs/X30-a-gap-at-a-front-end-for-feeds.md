# X30: A front end for feeds once had a gap, and sent its subscribers away

Status: partly fixed. A gap alone sends nobody away, but a front end that has had nothing for 1.5 s still does.

Found by: the work that [journal 651](../651-why-the-feeds-fell-behind.md) describes.

## How it showed

It happened while the books of `target.toml` were being filled.

## Cause

It has not been seen again. The code has two ways to a gap with no fault: both links overflow, or the thread is so far behind that its old link does not reach a new one in 1.5 s. Either would fit a front end that lacked processor time.

## Fix

The new link is asked for what is missing ([journal 760](../760-bridging-a-gap.md)). If it cannot help, readers now stay all the same, unless a timeline has ended in the gap.
Each login is checked again before anything more is sent. The streams forget where they ended, so that cursors replay what they lack, and conflated books are copied again. We had thought that this needed a new state in every cursor, but a front end starts in that very state.

## Test

`OutputGapTest`, and `BeyondMemoryTest.subscribersStayAtAFrontEndThatHasMissedMoreThanThat` and `butNotOneThatWasDisabledMeanwhile`.
The last two demand that there is a gap, and check the connections and books of subscribers that were paused with their front end. `aFrontEndForFeedsBridgesAnyGap` is still expected to fail.

## Cost

None while a link is sound. A subscriber that does not scout is still sent to a better front end when its own has had nothing for 1.5 s.
