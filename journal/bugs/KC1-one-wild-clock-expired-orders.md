# KC1: One wild clock at a restart expired orders hours early

Status: fixed, once cluster version 6 is final.

Found by: the outside test of the core's second mends.

## How it showed

All sequencers restarted, one with its clock nine hours ahead, and a right one came 5 s after the others. A bid and a stop-loss with eight hours left were cancelled as `Expired`.

## Cause

The fix of [MG1](MG1-the-cancel-timer-slept-through-an-outage.md) moved expiries by the latest of the clocks that disagreed, and the first tick cancelled by those.

## The fix of version 5

Ticks go by venue time alone. An order that may have expired is only void, until the clocks agree.
If it would trade meanwhile, it is cancelled with the reason `VenueRestarted`, so its owner is no longer told that it has expired.

## Why one wrong clock must change some outcome

Take two venues, each with one sequencer still down and two clocks nine hours apart. In one the outage took seconds, and the later clock is wild. In the other it took nine hours, and the earlier clock went on from the time that its machine had saved at shutdown.
Each has one wrong clock, and every node sees the same in both. An order with eight hours left is good in the first, and has expired in the second. When another order meets it, the venue can do four things.

| It can | Which breaks |
|---|---|
| Execute it | In the second venue, an order trades after its expiry |
| Pass over it, or take it out of the book for a while | In the first, a worse price trades ahead of a good order |
| Refuse or hold the incoming order | In both, one wrong clock closes that side of the book, to liquidations too, for as long as the third sequencer is down |
| Cancel it | In the first, an order ends early |

So one wrong clock changes some outcome, whatever the rule. Version 5 chose the cancel, which breaks a promise. A refusal breaks none.

## Fix

Version 6 holds the books in cancel-only until a majority of clocks has set venue time, and ends no order or timer on a guess. See [931](../931-doubtful-clocks-hold-the-books.md).

## Test

`HoldsTest.oneWildClockEndsNoOrderAndNoTimer` and `anOrderThatDidExpireInTheOutageNeverTrades`, in `core/scenarios`, and `DoubtfulClocksTest` on real processes. `UnmeasuredOutageTest` keeps the rules of version 5.

## Cost

With one clock wrong and one sequencer down after a restart, nothing trades until either is mended. After an outage of over a day, nothing trades until `accept-time` is given.
