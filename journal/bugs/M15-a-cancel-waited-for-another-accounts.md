# M15: A mass cancel waited for another account's

Status: fixed.

Found by: a model's test of the core, on real processes.

## How it showed

One account mass-cancelled 800,000 orders. A market maker then pulled its 12,000 quotes, by a mass cancel, by closing a connection with cancel-on-disconnect, or by being blocked.
Its last quote went 8 s later, and a buyer at 3.5 s filled 500 of them, in each of the three cases. That breaks promises 42 and 68, at a time that a rival can choose.

## Cause

What one record could not cancel joined one queue for the whole venue, which the ticks served strictly oldest first.

## Fix

Each account that has a job in the queue gets an equal share of every tick's 10,000 cancels. More jobs or more sessions give it no more.

We did not have matching cancel, in place of filling, an order that a job covers. The book would then show hundreds of thousands of orders that cannot trade, and they would use up takers' and liquidations' meetings.

## Test

`CancelSharesTest`, which also checks each record against the reference model. On real processes the buyer now finds nothing, in all three cases.

## Cost

The rules change in both versions. An account's first 10,000 orders go at once, as before, and the rest at 100,000 a second divided by the number of accounts that have such a rest just then.
The part of a share that a finished account does not need is lost for that tick.
