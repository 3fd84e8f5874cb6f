# KN1: Rounding overdrew an empty fund, and stopped every withdrawal

Status: fixed.

Found by: a check that saw the fund at -595 atoms, and then a reproduction on real processes.

## How it showed

A bankrupt long was deleveraged against a short with ample profit. The fund ended at -595 atoms. The book had no fees, so a bystander's withdrawal of another asset got `VenueShortfall`.

## Cause

What the fund could not pay was divided by the position's size and rounded down, and the remainder was charged to the fund. Three other roundings could do the same.

## Fix

From cluster version 6 they go the other way, and what is left over goes to the fund. [Journal 880](../880-no-debt-by-rounding.md) lists them.

## Test

`RoundingTest` has each, and failed without the fix. The reference model and the search for theft check every liquidation for it.
`KnownAttacksTest.aCounterpartyNeverPaysMoreThanTheShortfall` had pinned the fund at -1. It now checks that the bankrupt account keeps none of what is paid beyond the shortfall.

## Cost

When the fund is empty, the other side gives up less than one unit of price more than is needed.
