# M10: Mass cancels book by book got round the limit on their work

Status: fixed.

Found by: a model's review of the rules and the liquidator, at c2afe8e.

## How it showed

150 requests of two accounts cancelled 1.5 million orders at once, which took the core for 3 s.

## Cause

The limit of 10,000 was for each record, and a job of exactly that size left nothing queued to hold the next one back.

## Fix

An account's records share 10,000 in each tenth of a second, and what is beyond that is queued for the ticks. Each may still cancel one, so a trader can always cancel.

A quota for the whole venue would have let one trader put everybody's cancels behind its own. So many accounts together can still cancel all that they have at once.

## Test

`WorkPerRequestTest.massCancelsBookByBookAreSpreadOverTheTicks` failed before. The reproduction says "gone": 20,002 orders in 116 ms.

## Cost

Rules: beyond 10,000 orders, an account's further mass cancels in that tenth of a second finish later. The snapshot has a new table.
