# MN4: The fund lost more than its cap

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

With a cap of 1,000 USD and a gap of 30%, the fund lost 2,436 USD on a position that its account had taken over.

## Cause

The account took over at the book's full leverage, and the fund paid its shortfall like anybody's.

## Fix

It pays the whole value of what it takes, so no fall can bankrupt it. If a short does, it is deleveraged as if the fund were empty. Deleveraging alone would not have been enough, since the winners can pass their positions on first.

The fund can still pay beyond the cap if a price doubles in a gap and the other side has no profit left, or if staff trade that account with leverage.

## Cost

A cap takes a tenth as much as it did, on the default terms.

## Test

`NoGiftsTest.noFallBankruptsTheFundsAccount` and `aRiseThatDoesCostsTheOtherSideAndNotTheRestOfTheFund`.
