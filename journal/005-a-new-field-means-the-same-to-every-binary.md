# 005: A request from a newer client means the same to every binary

**Problem.** During a roll, a new gateway accepts an iceberg, whose `displayQuantity` an old replica has never heard of. SBE
lets the old replica skip the field, so it would rest a plain order where a new replica rejects one, and be fenced for it.

**Options.** Compared on paper.

| | How | Trouble |
|---|---|---|
| A. The design's first guess | The gateway rewrites a too-new request as an invalid one | The gateway must know which rules will be in force when the request is *numbered*. Near an `Activate` it cannot, and the sequence no longer holds what the client sent |
| B. Stop on anything unknown | An old replica halts at the first longer message | Any client could halt the old half of the cluster |
| C. Make it a rule | Bytes beyond the fields that the rules in force know must be zero, or the request is rejected | New fields must be designed so that zero means "as before" |

**Choice.** C (rules, section 3). The old binary rejects the iceberg because of bytes that it does not know; the new one, on rules 1,
rejects it because `displayQuantity` is not 0. The reason and the bytes are the same, and the gateway needs no knowledge of rules at
all. The only record that can stop a binary is an accepted `Activate` for a version that it lacks.

Our `previous` distribution shares today's schema, so it does know `displayQuantity`. A field that is really new must also be
rejected at the same point in the checks: see [versions.md](../docs/versions.md#what-a-change-must-do).

**Related choices in the same spirit**, each made to keep work per record bounded without a job scheduler in the core:

- *Funding* moves one index for each instrument, and accounts settle at their next fill. Walking 60,000 accounts in steps would have
  needed a cursor in the state and a rule for positions that trade during the walk.
- *Mass cancel* is one atomic step, bounded by the account's open-order limit. Continuing it over later records would let an order
  trade after its owner had asked for it to go. Only delisting, where the book is already closed, continues over ticks.
- *Deleveraging* takes its ranked counterparties from the proposal, so the ranking runs off the order path. The core checks only that
  they hold the opposite position.
- *Operators and price feeds are sessions.* They get authentication, exactly-once and an audit trail from the code that traders use,
  instead of from a second way into the sequence.
