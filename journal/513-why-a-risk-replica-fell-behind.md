# 513: Why a risk replica still fell behind, and when orders wait for it

## The problem

After [511](511-a-risk-role-without-garbage.md), `target.toml` on separate machines ran at 600,000 a second whenever admission did not wait for risk, and at 310,000 to 390,000 when it did.
It then waited for a replica that was 0.55 s behind and was losing no more ground.

## Snapshots

A risk replica lost most ground while it was saving, which it does every 34 s at that rate. Until the tables have been copied, every use of a row goes through an undo log, and the copy went into fresh pages.

| For 1.0 GB of tables, four snapshots each in [risk-costs](../experiments/risk-costs) | The copy, in ms of a processor | The whole snapshot |
|---|---|---|
| Fresh memory | 637 to 1,099 | 3,061 to 3,890 |
| Memory that is kept ready | 298 to 456 | 2,393 to 3,112 |

A snapshotter now keeps that memory while the venue is busy enough for a snapshot every minute. So a busy one stays at what was its peak of memory.

## When admission waits

| Rule | |
|---|---|
| Never for the slower replica | Simplest. But one that keeps losing ground is then soon over 2 s behind, and of no use when the other is cut off. A later run showed what that costs: perpetuals took only closing orders |
| A fixed slack of 0.55 to 1.2 s for the slower | `SlowRiskTest` had it 2.1 to 2.6 s behind. Overdue requests do not wait for risk, so admission takes about a second to bite |
| A fixed 500 ms instead of 300 for the faster | It was 1.4 s behind, where the test allows 1.2 |
| **More slack for one that holds its distance, and less the faster it is losing ground** | Chosen. No order waits for the faster at a steady 0.7 s, or for the slower at 1.7 |

So `RiskPace` stays, and **we have not shown that it never binds on equal machines.** The hosts withheld 1.2 to 1.7 processors from the risk replicas' machines, against 0.1 to 0.6 from the witnesses', and the former also archive and save.
Their deciding threads were 86 to 91% busy there, and the witnesses' 80 to 92%. `soDoesTheSlower` passes with little to spare: with 800 ms of slack instead of 1,000 it failed at 2,043 ms.

We did not let a replica that is behind drop its feed of changes. That would save 4% of its thread, and it would stop liquidating just when both may be behind.

The window itself keeps nobody waiting below capacity. `BelowCapacityTest` has round trips of 5 to 20 ms, and a fivefold jump to 95% of capacity.

## Waiting for a processor

In `crash.toml` on one machine the deciding threads ran for 0.6 of the time and waited for a processor for 0.3, while 4.4 processors idled. A publisher waited for 0.43, and its core could be only 4 ms ahead of it.

| Change | By itself | Kept |
|---|---|---|
| The core may be 32 batches ahead instead of 8, and fills the slot that was emptied last | Not timed apart | Yes |
| While records wait, the publisher is woken for every fourth batch | Not timed apart. Waking had been 3% of a witness's thread | Yes |
| A higher priority for those threads, by `profile.py --favour`, in turns of 3 s | Nothing: one front end did 62,000 a second either way. The venue kept up by then, so this says nothing of an overload | No |
