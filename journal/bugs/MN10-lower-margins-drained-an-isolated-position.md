# MN10: Lowering a book's margins drained isolated positions

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

After an amendment, a stranger's fill of one lot took a position's margin from 1,000 to 200 USD, and a fall of 1.6% liquidated it.

## Cause

The margin at entry was worked out from the book's present rate.

## Fix

The position's own margin is recorded. [Journal 1621](../1621-a-positions-own-margin.md).

## Cost

A choice of margin takes 64 bytes more.

## Test

`OwnMarginTest.lowerRatesOnTheBookTakeNothingFromIt`.
