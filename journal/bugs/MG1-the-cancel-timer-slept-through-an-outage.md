# MG1: The cancel timer slept through an outage

Status: fixed.

Found by: the outside test of margin.

## How it showed

All sequencers were down for 45 s, and came back with clocks that disagreed. The venue counted 2 s, and a bid under a timer of 20 s was filled.

## Cause

A new timeline ended deadlines and prices, but left timers running.

## Fix

From cluster version 5, every timer runs out when a timeline begins.

An order's own expiry still goes by venue time, and so is late by whatever that has missed. Ending those too would cancel every day order at each restart.

## Test

`AfterAnOutageTest.itsTimerHasRunOutThoughNoVenueTimeHasPassed`, in `core/scenarios`.

## Cost

A restart of the whole venue cancels the orders under a timer, even if it was shorter than the timer.
