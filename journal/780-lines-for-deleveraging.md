# 780: Lines for deleveraging

## The problem

A risk replica sends up to 96,000 proposals a second, long before it knows their results, and gives each the next holders of its ranking. When the book took an early proposal, its holders were passed over by all that were already on their way ([MG3](bugs/MG3-deleveraging-passed-over-the-first-in-line.md)).

## Options

| Option | Result |
|---|---|
| Each proposal names again all who were handed out before it | Built first. The names grow with the square of the proposals, so it had to stop at 256, and a wave of 20 accounts still passed a holder over. It is in the history at a01667e2 |
| Each proposal waits for the one before | Not built. That is a few hundred liquidations a second, where a crash needs tens of thousands |
| A proposal deleverages only if the holder before its own has nothing left | Not built. Hand-outs are estimates, so nearly every proposal would make those behind it fail, which comes to waiting |
| The core ranks | Not built. It takes 60 ms for each million positions, on the thread that every order waits for |
| **The core keeps what proposals leave** | Chosen. Each holder is named once, and joins and leaves a line once, so the work is linear |

## Why a line has a number

A line for each side of a book would need somebody to empty it when a ranking is made anew, and two risk replicas would empty each other's. So the replica numbers its line, and takes a new number whenever it has nothing on its way.
Old lines are never emptied. Their names are the oldest, and go when the 32,768 places are needed. A live line loses a name only if so many others join within the second or so that it lasts, and none of them is used up.

The code that named holders again is gone. So between the roll and the activation of version 5, proposals that are on their way together behave as in release 0.4.0.

## Wrong guess

Lines were at first plain queues, which went before all of a proposal's own names. But a large position passes over small holders, so holders are not handed out in the order of the ranking ([KD1](bugs/KD1-a-line-passed-over-the-first-in-the-ranking.md)).
Each name now has its place, which takes 128 bytes more. A line for each size of position would have needed no new field, but a rare size would then have had to name thousands of holders again.
