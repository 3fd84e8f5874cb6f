# 124: A model for the new rules, and knowing that its sequences reach them

**Problem.** The rules for margin, prices, liquidation and limits were rewritten, and the core with them. The model had to follow from
the text alone. Agreement with the core says nothing about a rule that no sequence reaches, and most of the new rules have no reason
code of their own: a partial liquidation, a confirmed jump and a fill-or-kill's thousandth meeting look like any other output.

**How to know what is reached.**

| Option | Verdict |
|---|---|
| Count reject and cancel reasons, as before | Kept, but it cannot tell the two causes of `VenueFull` apart, nor see any branch of a liquidation's limit |
| Infer the branches from the outputs (reasoned) | That needs equity, margins and the fund, and so a third model |
| A line coverage tool (reasoned) | Most of these turns are one side of a `min` or a clamp, which is the same line |
| **The model counts named cases** | Chosen. It costs a line in the model for each, and the differential test fails if one is never reached |

The generator still sees only outputs, so the core's own tests can use it without the model. It reaches the rare cases by telling
stories, some on books of their own where each meeting can be counted. In the test's 100 seeds, the rarest case is the venue's limit on
icebergs, in 4 seeds. Every other one came up in 16 or more.

**Arithmetic.** `BigInteger` everywhere would be plainest, but margin is summed over all of an account's positions for nearly every order
(reasoned, not timed). So `Numbers.floor` multiplies in 64 bits when the product fits, and otherwise uses `BigInteger`. It throws if the result
does not fit, so the extreme listings also test the claim that the limits keep products and quotients inside 64 bits.

We timed the model alone on 6 million made-up requests shaped like `peak`: 60,000 sessions, 400 books and a million resting orders. The
machine was busy (load 33 on 32 cores), so these are rough. The checker was not timed on a real run.

| Model | Seconds of processor time, three runs |
|---|---|
| Before | 7.3, 7.7, 8.6 |
| Now, whole multipliers | 8.2, 8.4, 8.6 |
| Now, every book fractional | 7.7, 9.5, 9.7 |

**Result.** The core and the model gave the same bytes at their first meeting, over 110 million records. After the rules were amended
(slack in the margins, a highest tier), they did so over 110 million more. Money was conserved and the venue solvent at every audit.

Agreement at the first attempt could also mean a blind test. So we planted 34 mistakes in the model, one at a time: `<` for `≤`, a limit
off by one, the other rounding, a term left out. The test's own 100 seeds caught all 34.

**Found by reading.** The bound of 1,500 executions did not hold for a liquidation, which can meet one iceberg again at each tier. And selling the
margin asset on a spot book could leave a shortfall that nothing checked for. The rules were corrected for both.

**What failed.** The first story about cancelling over 10,000 orders queued 19 jobs in 100 seeds, yet ticks worked on only 3: the story's next login
cancelled the rest before any tick came. Only the count showed this.

**Not reached.** Forgetting a transfer's reference takes ten million transfers, and the count of liquidations wraps at 2^32. The model has both
rules, and no test compares them with the core.
