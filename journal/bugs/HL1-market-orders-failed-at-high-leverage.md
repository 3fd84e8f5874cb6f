# HL1: Market orders and stop-losses failed on a book of high leverage

Status: fixed.

Found by: a review that traded on a book of 100x with stock clients.

## How it showed

A market order for 9.6x was refused, while a limit order reached 72x. A stop-loss was cancelled as `Unfilled` beside bids 0.4% under the mark. Liquidation could not reach those either, so the account lost all of its 891 dollars and a short was deleveraged.

## Cause

All three limits were fixed distances: the band for an opening order, half of the maintenance rate for a close, and two fifths of it for a liquidation. They suited only the default terms.

## Fix

From cluster version 6, a market order gets the widest price that its account can afford ([journal 882](../882-the-widest-price-that-an-account-can-afford.md)). Below initial margin, a market close reaches twice as far as before.
A liquidation still stops at two fifths of the maintenance rate, and [the backstop](../1240-a-backstop.md) then takes the position. [Journal 1241](../1241-two-invariants-restored.md) says why it does not go further.

## Test

`HighLeverageTest`, which failed without the fix.

## Cost

A market close on a thin book can fill much further from the mark than before. A market order that cannot afford the band's edge visits its account's positions, at most once for each move of a mark or change of the account.
