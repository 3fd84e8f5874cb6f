# 050: A second exchange, written from the rules alone

**Problem.** Replicas that agree prove only that they run the same code. Something has to say what the right bytes are.

**Options** (reasoned).
- *Invariants only*, such as conservation and matching fills. They miss a wrong queue position, fee or rejection.
- *Replay through the core.* It finds faults of delivery, and none of the core's.
- *A plain model, written separately from `docs/rules.md` only.* It costs a second implementation and a rule book exact to
  the byte. We chose this. The model sums every margin afresh, keeps objects in collections, and rejects by exception.

**Result.** Core and model agreed on the first run: 10 million hostile records, then 100 million more, with the core
restored from its snapshot every 20,000. No disagreement was found in either program.

**Wrong guess.** We expected a dozen disagreements, so we distrusted the test and measured its power. We made 79 mutants of
the model, one change each: every `<`, `<=`, `>` and `>=` outside a loop header moved by one, roundings turned, limits
changed by one, trimming removed. Each met the core on the test's 100 seeds.

| Generator | Caught | Survived |
|---|---|---|
| First, which already reached every reject reason, cancel reason and liquidity | 66 | 13 |
| With venues that count in single atoms, listings at the exact limits, a switch as nodes expire, a bare header | 74 | 5 |

The second row re-ran only the 13 survivors. The last five cannot change any output (reasoned): for instance, closing a
position of size 0. The eight real misses included `equity < maintenance` and the rounding of maintenance margin. With
balances in the millions, equality never happens by chance. Reaching every outcome is not the same as reaching its boundary.

The real core agreed with the model on the new boundaries too.

**What it cannot show.** A mistake in the rules themselves is in both programs.
