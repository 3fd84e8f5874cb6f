# WE6: A batch swallowed the notice of lost history

Status: fixed.

Found by: an outside test of the web API, at f7269d1f2.

## How it showed

After a restore, a bot's first call was `createOrders`. ccxt returned its orders as rejected and threw nothing, so the bot traded on with a fill that had been undone.

## Cause

Each order of a batch was checked by itself, and 10016 went among the codes of a batch that succeeded.

## Fix

The batch is checked once, before any of it is sent, and fails as a whole. All its requests are sent in the timeline of that check.

## Test

`aBatchFailsAsAWhole` in `testing/ccxt/loss.test.js`, and `LossNoticeTest.aBatchIsToldAgainIfAnyOfItsOrdersHasBeenRefused`.

## Cost

None.
