# M3, M5, M6, M7, K11: Liquidation could be crowded out or outrun, and the fund paid for it

Status: fixed.

Found by: a model's review of the rules and the liquidator, at c2afe8e.

## How it showed

- M3: 95 decoys used up every proposal, and the fund lost $1,019,849.
- M5: in a fall on 200 books, accounts waited up to 7.7 s for a ranking, and it lost $987,900.
- M6: one empty account with a high ID made each pass take 4 s.
- M7: an account that had long been in distress was looked at only every 2 s.
- K11: 60,000 longs, or 60,000 counterparties, outran the rate of proposals in a fall of 0.5% a second.

## Cause

Proposals were sent strictly by size. Rankings were made one book at a time, and an account proposed nothing while it waited. Passes walked IDs. Nothing ended a rest. A replica
sent 2,000 proposals a second, two for each deleveraging, and waited for each 32 counterparties before it named more.

## Fix

Proposals go in the order in which the classes' turns made them. Urgent accounts wait apart and get most turns, and becoming urgent ends a rest. Passes walk the accounts that exist. One pass ranks
every wanted book, and the book is tried meanwhile. One proposal now does both, and a ranking remembers what it has handed out, so that proposals in flight name different holders. Up to 32 messages
for one account follow each other at once. The rate is 32,000 a second, and nothing is proposed that could close nothing. See [liquidation.md](../../docs/liquidation.md).

A review found that one account with many positions was still outrun in a fall of 1% a second with no bids. Its positions were proposed one at a time, each after the last one's result, and a ranking was
begun only once it was urgent. With 400 positions on a venue that had 1.2 million, the fund lost $12,470; with 8 positions, each against 60,000 holders, it lost $17,576. Now all the positions that must go whole
are proposed together, and a ranking is begun as soon as the book cannot help.

A ranking visits every position, so with far more than 4 million it came too late, and dust could bring that about. Ranking the richest accounts first was tried, and then those with the most collateral for each position.
Reviews hid the real holders from both, behind dust that had enough money, and the fund lost $95,500.

So the core now finds holders itself. A proposal that has waited a second for its ranking names -1, and the core takes those who hold most, up to 1,000 in a record. Dust comes last in that order whatever stands behind it.
Keeping every book's holders in order would have made each fill dearer, so the core lists a side's largest only when it is asked to, and for a few seconds (`Holders`). The ranking of the richest is gone.

Nothing is liquidated on a halted or stale book. That stays, since there is no price to do it at, and the move across it is a gap.

## Test

`KeepingUpTest` runs the real liquidators on a simulated clock, in falls of 1% a second with 60,000 accounts or 400 books, and insists that the fund pays nothing. Each of its six tests failed before, M7's in
two timings of four. The review's two, `norDoesOneAccountWithAPositionOnEach` and `norOneThatFacesEverybodyOnSeveralBooks`, failed before its changes. `norDoesDustThatMakesARankingOutlastTheMargin` failed before the ranking of the richest. `evenIfItsAccountsAreRicherThanTheRealHolders` failed before the order by collateral for each position. `orRicherForEachOfTheirPositions` failed until the core found holders. `LargestHoldersTest` checks their order against a plain sorting, and against a core that has just been restored. The reproductions of M3, M5, M6 and M7 say "gone". The new rates have not been measured on real processes at full size, where C2 is still open.

Two tests changed. `RiskTest.aWaveIsPacedAndCompleted` pinned the old rate, and checks the new one in every 10 ms. In `LiquidatorTest.aHolderThatMovesItsPositionIsFoundAgain` the holder now dodges the first
proposal, since that is the one that names it.

## Cost

Speed: with tens of thousands of accounts in distress, each risk replica can add 32,000 records a second to the sequence, and its looks take more of its core's thread. With few, it sends fewer than before.
Rankings are made for as long as any account is below maintenance on a book with no order near the mark.
When the core takes the largest holders, the most profitable are not first. If the fund is empty too, they may give up less than those would have. Listing them visits every account once for each 1,000 taken.
