# MG1: The cancel timer slept through an outage

Status: fixed.

Found by: the outside test of margin.

## How it showed

All sequencers were down for 45 s, and came back with clocks that disagreed. The venue counted 2 s, and a bid under a timer of 20 s was filled.

## Cause

A new timeline ended deadlines and prices, but left timers running.

## Fix

Once cluster version 5 is final, the leader says in `TimelineStarted` whether its time rests on a majority of clocks. If it does not, every timer runs out.

The first form of this fix ended the timers at every new timeline. That broke the other half of the promise, by which no order is cancelled sooner.

The record also says how far venue time may be behind: by a majority's clocks if they agree, and otherwise by the latest. The orders that are open then become void that much sooner, but [no tick cancels them for it](KC1-one-wild-clock-expired-orders.md).
Ticks carry a byte until the clocks have set venue time, and the first empty one ends that.

Three simpler forms were weighed. Ending every expiry would cancel all day orders. Moving them for good would count the outage twice after `accept-time`. The core cannot tell that step from a further outage, so it needs the tick.

## Test

`AfterAnOutageTest.itsTimerRunsOutEarlyOnlyIfTheOutageWasNotMeasured`, and the two tests after it, in `core/scenarios`. `IntakeTest` has `aTimelineSaysWhetherTheClocksHaveFailedToMeasureTheOutage` and `itSaysHowMuchMayBeMissingUntilTheClocksAgree`.

## Cost

An outage that the clocks could not measure cancels the orders under a timer, even if it was shorter than the timer.
While no majority of clocks agrees, an older order that would trade can be cancelled early by as much as they differ. Nobody can then know which is right, and a cancel does less harm than a late fill.
