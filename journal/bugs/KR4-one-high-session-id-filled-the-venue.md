# KR4: One high session ID filled the venue

Status: fixed.

Found by: the outside test of the mended rules, at 67b4c7bc.

## How it showed

With heaps of 1 GB, an operator opened session 900001. Every deposit, withdrawal and new order then got `VenueFull`. The highest ID never falls, so only a larger heap would have helped.

## Cause

The fix of [X26](X26-some-state-is-not-counted.md) made each session ID count 544 bytes, but a new one was still admitted as if it counted 256. Account IDs had the same mistake, with 200 and 168.
The reference model had it right, but the differential test did not show the difference.

## Fix

One function now gives the bytes of IDs, both for the footprint and for the check. The footprint's other checks already use the figures that it counts.

That alone would still admit an ID that takes nearly all of the room, such as 750001 on that venue, whereas traders are refused from fifteen sixteenths.
So from cluster version 5, an account or session that adds over a 64th of the room must leave a quarter of it free. IDs that follow on from those in use can still take the whole room, so that a full venue can get a new operator's session.

## Test

`MemoryTest.theHighestSessionIdThatIsAcceptedLeavesRoomToTrade` and `soDoesTheHighestAccountId`.

## Cost

With heaps of 1 GB, a session ID cannot leap beyond about 560,000. With the default heap, only a leap of over 49,000 session IDs or 134,000 account IDs has the lower limit.
