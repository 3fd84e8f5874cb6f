# X30: A front end for feeds once had a gap, and sent its subscribers away

Status: partly fixed. A gap that is too long to bridge still sends subscribers away.

Found by: the work that [journal 651](../651-why-the-feeds-fell-behind.md) describes.

## How it showed

It happened while the books of `target.toml` were being filled.

## Cause

It has not been seen again. The code has two ways to a gap with no fault: both links overflow, or the thread is so far behind that its old link does not reach a new one in 1.5 s. Either would fit a front end that lacked processor time.

## Fix

The new link is now asked for what is missing ([journal 760](../760-bridging-a-gap.md)). That helps if a link or a replica was slow. If the front end itself is 1.5 s behind, its subscribers must still move, or they would be over 2 s late.

## Test

`OutputGapTest`. `BeyondMemoryTest.aFrontEndForFeedsBridgesAnyGap` is expected to fail.

## Cost

None while a link is sound.
