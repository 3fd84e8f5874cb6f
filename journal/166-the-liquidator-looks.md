# 166: The liquidator decides on its own thread, and still reads on the core's

**Problem.** The search for accounts to liquidate read the core at will. A role may no longer do that.

| Option (reasoned) | |
|---|---|
| Keep a copy of positions and balances from the output, and work out margins on the role's thread | Nothing is left on the core's thread, but it is a second implementation of margin, under every rule version |
| Copy each account in a look, and judge it on the role's thread | Copying costs more than the core's own check, which visits no position of a healthy account |
| **Check in looks, and keep the queues, decisions and sorting on the role's thread** | The reading stays on the core's thread |

In each 2 ms the looks check at most 512 margins, read 36 accounts in full, and read 4,096 accounts' positions for a ranking. The sort of a ranking's holders, which had no bound, has left the core's thread.
Picking counterparties from a ranking can read every holder's position. All looks together get at most a fifth of the thread while records wait.

**It is not later.** Looks overlap, so the scan keeps its pace while each waits to be certified. The first accounts that a slice finds come with their state, and are proposed as soon as it is certified, where they used
to wait for the next step as well. In a crash the limit of 2,000 proposals a second decides, as before. Up to 128 may then be waiting, and the largest go first. `LiquidatorTest` keeps its time limits, and now delays each answer by 3 ms.

**It is not cheaper.** In a fall at 80,000 requests a second, on a starved machine, a risk replica's core thread took 26 to 29% of a processor and a witness's 19 to 21%. Before, they took 18 to 21% and 17 to 18%. Each review made a
view of every instrument that the account held. A look now does that once for all its accounts, and we have not measured again.
