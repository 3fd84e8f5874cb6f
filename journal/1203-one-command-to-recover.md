# 1203: One command to recover

## The problem

After a lost quorum an operator had to choose between `put-back`, `override` and `promote`, find the sequencer to give it to, and work out `--lost` and `--give-up-to` from refusals. Nothing showed the whole loss before the first step that cannot be undone.
Behind those commands, seven rules decide which history wins.

## The options

| Option | Verdict |
|---|---|
| One generation number, which every recovery and move raises, and one comparison of it | It changes checkpoints, relays' files and backups, so it can hold only once version 6 is final. Until then, and beside 0.5.0, the seven rules must stay, so it would delete nothing in this release. Two recoveries that cannot hear each other also choose the same number, and need a model first |
| Make `override` install a checkpoint, as the other two do | It removes `Inbox.withDeclaredEnd`, but changes what a member of 0.5.0 meets in a roll, in the code that decides whether an order survives |
| **One plan, carried out by the present steps** | Chosen. `Planner` is a pure function of the nodes' status. The sequencers go on checking each step by what they know, so a wrong plan is refused and loses nothing |

Only the chosen one was built. **So the operator has one procedure, and the sequencers still have seven rules.**

## Details

A plan's code is a checksum of all that it shows. So a relay that returns, or a record that arrives, between reading and confirming makes the command stop and show the new plan.

An outside test ran it just after starting the sequencers, and it took one that had no evidence yet for an earlier release (TU5). It now goes by the version that the node knows, and otherwise waits.

It does not choose between two histories. The timeline that began last is usually the venue's, but a rehearsal on a copy begins a later one, and only the operator knows of that.

`RecoverTest` runs a put-back and the overrides after it on real processes. The promotion is planned in `PlannerTest`, and carried out by the code of `promote`.
