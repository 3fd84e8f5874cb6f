# 1242: Reversals and busts as built

[Journal 1142](1142-reversals-and-busts.md) has the design. These parts of it changed once the rules were written down. All were weighed on paper.

| The design | What was wrong with it | As built |
|---|---|---|
| Cancel the account's orders first | A million orders take many records to cancel, and a rejection must change nothing, so the request could not know its loss in advance | It is refused if the venue would pay for an account that has orders. Without a loss, the orders stay |
| Pay what a side lacks of its initial margin | A bust that closes a position frees initial margin, so it could pass that test and still bankrupt the account | A side ends healthy, and no further below initial margin. Only a side whose exposure rises must meet its initial margin in full |
| Only the cover after the loss is checked | Unpaid winnings are free money too, so a reversal with no loss could take the venue's supply below zero | A negative cover stops every correction, as it does withdrawals |
| Nothing about isolation | A closed isolated position has given its profit to the cross pool, so the venue would have paid for a winner who still had the money | The pool first takes what its cross pool has free |
| The drop copy sends a trade cancel | That needs a new field in every fill, on the order path. An engine that ignores ExecType H would also keep the position | The opposite fill is an ordinary trade. A change of balance comes first and names the execution, even for an amount of 0 |
| The bust's number includes the timeline | A state never has two executions with one ID, since a loss that takes an execution takes its bust too | The ID alone. The API also asks for the record and an account, so that a stale request cannot name a later execution with that ID |

A reversal stores the venue's loss as the amount of its own transfer. So a repeat has the same answer, and the history can book it for an account that has no session to be told.

## The search for theft

The thieves choose the terms of each bust freely, which is more than the API allows, and reverse any deposit. What the fee balance and honest traders lose by those is counted, and the group must gain no more. No correction may change the fund, or leave an account bankrupt or further below a margin.

It found two flaws. The first rule let a side keep its old gap to initial margin even where its exposure rose, so that the venue would not pay for that gap. But a low chosen leverage widens the gap at will, and the new exposure was then not paid for at the listed rate (seed 600,025).
A rise now needs the whole initial margin, as invariant 2 says, and a fall frees only the listed margin.

The second took a longer search (seed 600,113). A side that was below maintenance could keep that gap while a bust closed a part of its position. That took its equity to nothing with the rest still open, and the fund then paid for it. Every side now ends healthy.

After those mends, 4.8 million steps on 80 seeds from 600,100 found nothing. Three patches in `core/scenarios/theft` put defects into takeovers and busts, and the search finds each on one of its first two seeds.
