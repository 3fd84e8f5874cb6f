# 1620: What a close may spend

**Problem.** "Initial margin" meant two things: what the venue needs to be safe, and what a trader has chosen to put up. Closing orders and corrections
used the second. So a leverage of 1 disarmed a stop-loss ([MN11](bugs/MN11-a-low-leverage-disarmed-a-stop-loss.md)), and an account that was short of margin
only because of a far bid could not close at all ([MN8](bugs/MN8-one-far-bid-blocked-a-stop-loss.md)).

**Choice.** From version 7, a chosen leverage only limits taking risk. A close goes by the listed rates, and may spend the closed part's share of the equity,
which leaves the rest with the ratio of equity to maintenance margin that it had. [The rule](../docs/rules/perpetuals.md#closing-from-version-7) has the formulas.

These options were reasoned, not measured.

| Option | Why not |
|---|---|
| Count positions alone, and leave the orders open | The orders could then fill on margin that the close has spent |
| Spend everything above maintenance margin | A close of one lot could hand all of that to an accomplice |
| **The share, and cancel the pool's orders if that lets a stop-loss fill more** | A stop-loss can now cancel its owner's orders on other books |

**Wrong guess.** That the share alone is safe. The theft search took initial margin out through closes to an accomplice, by an account just below its initial
margin. The share is now capped by the initial margin that the close frees.

**What got weaker.** An account that is not healthy can close, and may stay unhealthy. The old invariant, that a close leaves an account as healthy as it was,
is now one about the ratio.
