# RV4: A reversal overlooked held money

Status: fixed for reversals once cluster version 7 is final.

Found by: a model's review of release 0.6.0, from reading. A script then showed it.

## How it showed

A customer deposited 1,000 and had it held for a withdrawal. The venue paid the whole reversal, and the cancel gave the customer the 1,000.

## Cause

Held money has left its account, and the core knew nothing of what became of it.

## Fix

A reversal's loss is remembered as a debt. A withdrawal that was held before it cannot be approved, and its cancel repays the fee balance. That also covers holds from before the upgrade. [Journal 1641](../1641-final-refusals-and-held-money.md) has the design, and [the rules for corrections](../../docs/rules/corrections.md#gathering) cover sub-accounts.

A payment in a bust leaves such a debt too ([CE5](CE5-a-hold-hid-money-from-a-bust.md)). A reversal also gathers the deposit from the customer's other accounts and isolated positions, as `NoGiftsTest` shows.

## Cost

96 bytes of state for each loss and each repayment. The fee balance must bear the loss until the cancel.

## Test

`BackOfficeTransfersTest.heldMoneyCannotLeaveUntilItHasRepaidAReversalsLoss` and `BackOfficeTest.aCancelledHoldRepaysWhatItHasHiddenFromAReversal`.
