# MG1: The cancel timer slept through an outage

Status: partly fixed. An order's own expiry is still late by an outage that was not measured.

Found by: the outside test of margin.

## How it showed

All sequencers were down for 45 s, and came back with clocks that disagreed. The venue counted 2 s, and a bid under a timer of 20 s was filled.

## Cause

A new timeline ended deadlines and prices, but left timers running.

## Fix

Once cluster version 5 is final, the leader says in `TimelineStarted` whether its time rests on a majority of clocks. If it does not, every timer runs out.

The first form of this fix ended the timers at every new timeline. That broke the other half of the promise, by which no order is cancelled sooner.

An order's own expiry still goes by venue time, and so is late by whatever that has missed. Ending those too would cancel every day order at each restart.

## Test

`AfterAnOutageTest.itsTimerRunsOutEarlyOnlyIfTheOutageWasNotMeasured`, in `core/scenarios`, and `IntakeTest.aTimelineSaysWhetherTheClocksHaveFailedToMeasureTheOutage`.

## Cost

An outage that the clocks could not measure cancels the orders under a timer, even if it was shorter than the timer.
