# MN13: Partial closes rounded an isolated position into bankruptcy

Status: fixed before any release had it.

Found by: the theft search, with seed 480023.

## How it showed

Six partial closes at the mark took an isolated position's equity from 33 atoms to -1.

## Cause

Each gave back its share of the margin. That share and the released cost are both rounded, by up to two atoms together, and nothing held the rest at maintenance margin.

## Fix

A close gives back nothing that the rest of the position needs for its maintenance margin.

## Cost

One more margin figure for each fill that closes part of an isolated position.

## Test

`TheftSearchTest.andOneWithIsolatedPositionsChosenLeverageAndAttachedStops`.
