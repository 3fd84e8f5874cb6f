# 1201: Promises in their released words

## The problem

Six promises had been reworded since 0.5.0, and three of them then gave less. A promise may be added, but never weakened.

| Promise | What the new words gave up | Now |
|---|---|---|
| 111, 127 | The way back from cluster version 4 to 3 | The command goes back again. It checks for safeguards after the record from which nobody can set one, so [TO4](bugs/TO4-a-rollback-to-version-3-ends-safeguards-silently.md) stays mended. What 127 had gained is promise 175 |
| 118 | Five minutes on a small heap | [The core keeps them](1200-five-minutes-whatever-the-load.md). What it had gained is promise 173 |
| 26, 138 | Nothing. Each had gained a clause | Those clauses are promise 174 |
| 140 | "Never slows", where an arbiter votes | See below |

## The way back to version 3

| Option | Verdict |
|---|---|
| Restore the behaviour of 0.5.0 | A program's own request, or a protection set in the last second, would again end safeguards unseen |
| Make version 4 final as it is activated | The words would hold, and the operator would still have no way back |
| Have the front end ask a replica | It must hold one request while it asks, on the order path |
| **The command checks twice, and marks its request** | Chosen. The mark is the version 10,003, which a front end turns into 3. No core changes |

A timer that is first set in the second before the wind-down, by a session with no order, still ends with no message. Its next renewal is rejected, which is within its own period.

## A standby beside an arbiter

Every cluster file that 0.5.0 accepts has two sites at most, and there promise 140 holds as it was worded. An operator who adds an arbiter asks for promise 170 too, and the two cannot both hold in full:

- An order must be stored outside its site before anybody hears of it. If the standby is the nearer place, orders are quicker with it than without, so its loss slows them.
- If the arbiter or one of the trading site's sequencers is down, the standby's votes are needed, so its loss then stops the venue. A site that went on alone could not tell that from a cut, and would confirm what the other site undoes ([X2](bugs/X2-an-old-site-served-clients-within-reach-of-the-new.md)).

So promise 140 has its released words, and promise 170 says what an order waits for once an arbiter votes.
