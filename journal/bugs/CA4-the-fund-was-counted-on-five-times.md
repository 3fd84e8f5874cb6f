# CA4: The fund was counted on five times

Status: fixed from cluster version 7.

Found by: a tester of this round, on real processes.

## How it showed

Five bankrupt accounts each kept a dollar on a halted book. Each was deleveraged as if the whole fund were its own, and the fund went negative when their last positions were closed.

## Cause

The fund pays only a flat account, and until then nothing recorded what it would owe.

## Fix

That amount is earmarked. The exact cover would have done too, but it visits every account near bankruptcy after each move of a mark, which is just when liquidation must be quick. To pay at once would give the account a free option on what it still holds.

## Cost

While any earmark exists, a tick looks up 20,000 accounts.

## Test

`NoGiftsTest.bankruptAccountsThatKeepAPositionDoNotEachCountOnTheWholeFund` and `anAccountThatRecoversKeepsNothingOfTheFundForItself`.
