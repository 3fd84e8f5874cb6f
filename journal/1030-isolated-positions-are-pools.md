# 1030: An isolated position is a pool within the balance

**Problem.** Bots choose a leverage for each book, and Freqtrade trades only isolated positions. The rules had one pool of margin for each account. Accounts that use neither feature were to pay nothing, and nothing was to be added to the books' stage ([950](950-rules-for-a-core-in-lanes.md)).

The options were reasoned, and only the last was built.

| Option | Verdict |
|---|---|
| A hidden sub-account for each isolated book | Sessions, tags, self-trade prevention and every report belong to one account. IDs end at 999,999, and each top-up would be a transfer in the ledger |
| Isolate the position, and leave its orders in the cross pool | Margin would move at each fill, so a fill could fail for lack of it. Today no fill asks the account anything |
| Mark a part of the balance as the book's, and treat that as an account in sections 6 to 8 | Chosen. The balance, the history and `reconcile` are unchanged, and the argument for solvency applies to each pool as it stands |

**Details that took a second try.**

- Spare margin goes back at the end of a record, and not at each cancel. A replace releases and reserves in turn, and would otherwise move money twice.
- A pool keeps the margin at which its position was entered. Without that floor, a profit that has not been realised would pay the margin out, and the trader could not tell what is at stake.
- The first rule let a closing order spend the margin that it frees at the *chosen* rate. A low leverage could then take an account below the listed initial margin, so it counts the listed rate.
- The risk replica gives pools dense IDs as they appear. A fixed base above all accounts' IDs would have cost it 64 MB.
- `CoreFuzzTest` found that the test for an account's choices failed on an ID that does not exist.

**Rollback.** The request needs version 6 to be final, so no state exists that a rollback would have to undo.

**Cost.** An account without a choice has one more flag tested for each order and fill. That has not been timed.

**Left out.** There is no request that adds margin, since a lower leverage does that. Being unpriced is still a property of the whole account.
