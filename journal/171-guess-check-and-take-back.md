# 171: A staged core can keep today's answers, by guessing and taking back

**Problem.** When books are matched on one thread and accounts settled on another, an order is judged before the fills ahead of it have reached its account.
This is about the staged core of [170](170-four-threads-gain-two-fifths.md), which was not adopted. Whoever tries again will meet the same choice.

| Option | Verdict |
|---|---|
| Wait for all earlier records whenever an account is near its limit (reasoned) | A tenth of the workloads' accounts are, so the threads would meet every twenty records or so |
| Stale figures, with a rule that says so | Timed, and 9% faster in a crash: 1,111 ns a record against 1,217, taking turns. It gives other answers, and is not sound as built |
| **Guess each answer, check it afterwards, and take the run back if it was wrong** | Chosen. No rule changes, so the model, the argument for solvency and every recorded history stand |

**What stale figures would do.** `stale-figures.patch` lets each guess stand and keeps no undo log. On the 17 million records of `crash.toml` it refused 25 orders that the account could afford,
and **accepted 74 that it could not**. For 73 more it could not tell. So figures from the start of a run do not merely understate. We did not look into those 74, but a fill can lower what is free, by its loss
against a mark that has moved, and an order that is cancelled may already have traded. A sound rule would have to reserve for that, fix the borders of runs in the sequence, and keep the pending amounts in snapshots.
We did not write that rule, since its best case is still only 1.57 times one thread.

**How often a guess is wrong.** An account that could afford eight such orders is taken to say yes. For any other, its own requests in the run are tried against the real risk checks and then undone, so a cancel followed by a
buy at the limit is guessed rightly. What remains is a fill that tips the balance within the run.

| Whole tape | Runs | Wrong guess | Needed positions as they had been | Too large for a buffer |
|---|---|---|---|---|
| `peak.toml` | 26,029 | 214 | 18 | 1 |
| `crash.toml` | 26,426 | 27 | 109 | 3 |

That wastes about 1% of the time. Keeping the undo log costs more than using it: writing every entry twice added 4%.

**Positions belong to the book.** A position is changed only by its own book, so trimming reduce-only orders, closing orders and the limits on size and open interest are exact without any guess. The price is that margin cannot
be worked out afresh while settling. No mark moves within a run, so an estimate that is made exact beforehand stays exact, and the dry run finds the accounts that need it.

**What we did not solve.** A trader who spends what each fill brings in makes every guess wrong. The attempts that are thrown away are then held to an eighth of the records, so the core falls back to about the speed of
one thread. A venue that had come to depend on four would be delayed. Stale figures have no such slow path, and that is the case for them.
