# 431: The new rules, read as a thief

## The problem

The model agrees with a hole in the rules. So each rule of version 4 was read for a way to take money or to harm others, starting with the draft in [325](325-rules-for-stops-quotes-and-auctions.md), and the search for theft was given the new requests.

## What reading found

| Hole | Mend |
|---|---|
| A fill-or-kill stop walks 1,000 orders for nothing and is never cut short. 100,000 of them would cut everybody else short for 300 s | A stop cannot be fill-or-kill, and releases are paced |
| In an auction a resting order could be rounded against without limit, and has no slack | Spot rounds down, and a perpetual rounds the running total |
| An auction's count of open interest began again after a halt | It is checked at each execution |
| A dust quote with a protection of one fill made a large quote behind it untakeable, though that set the funding or an auction's price | Protection trips after the last meeting, and auctions do not count |
| A buy by amount overflowed if `maxNotional` was near 2^63 | The amount is at most 10^17 |
| A lower `maxQuantity` and then a higher `maxPrice` let an old exposure overflow | An amendment keeps the check of exposures |
| A replace that only lowers skips risk, yet took a higher fee rate for its hold | It keeps its held rate |
| In an auction the taker paid its held rate and the maker got the present rebate | A rebate is at most the taker's rate |
| The band's least width made a closing market order hold more than it frees | The closing band has no least width |
| A higher maintenance rate revives lapsed orders | One amendment at most doubles it |

All but the last were mended in the text before there was code. The last was shown on the core: with rates of 10% and 1%, a rise to 10% took a healthy account to an equity of -270,000 with no move of the marks.
The rule had promised only that an account which met its *initial* margin stays healthy, and an account with orders need not meet that.

## The search

- **The new steps are for seeds from 120,000.** More kinds of step dilute the others, and the hardest old defect is found only by the 43rd seed.
- **A record is split into requests.** One record can now release many accounts' stops, or enter an opening and a closing quote. Judged as a whole, a closing order's hold would look like unpaid exposure.
  So the judges run between them, and only the comparison with the core waits for the record's end.
- **It found one bug in the core,** within 15 million steps: a thief whose timer had run out was not refused when it named another account's order.
- **It did not find the revived orders** in the same 15 million, though it may amend margins. That theft needs an initial rate of over twice the maintenance rate, a lapsed order that no index price has cancelled, and a loss elsewhere.
  Reading found more than searching did.

On the mended code, at commit f3ee61a1, 100,032,765 steps and 400 sieges found nothing. Three planted defects were each found within 3,000 steps: a release that skips risk, a quote that does, and a rebate above the taker's fee.
They are crude ones, and show only that the judges see the new paths.

What is left, and accepted, is in [solvency.md](../docs/solvency.md#where-this-ends).
