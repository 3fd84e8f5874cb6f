# `override` asks the relays first

## The problem

[Journal 590](590-the-manual-followed-from-scratch.md) found that `override --accept-data-loss` gave up 37 certified records which a running relay held, and did not say so.
The sequencers knew: their status advised `put-back`. But the override only looked at logs.

## Options

| Option | Why not, or why |
|---|---|
| Refuse if this member has found a relay beyond its own log | An empty member always has. That would refuse the ordinary case, in which a survivor's log holds everything |
| Let the command compare the nodes' statuses | The admin port would stay unguarded. And numbers do not decide: a log that ends in uncommitted entries can be longer than the relay and still lack its records |
| Refuse if the best log's report has the flag `RELAY_AHEAD` | Right, but it gives no numbers, and misses a relay that only another member reaches, or one that was started after the survivor fell silent |
| **The same, with three numbers appended to the report** | Chosen (`BestLog`). Any member's finding is held against the best log's end. Beside 0.3.0, which sends no numbers, the flag still counts |

The override waits up to 8 s for the comparison, which begins anew after a `put-back`.

To lose the records on purpose, the operator adds `--give-up-to` with the relay's last number. A plain switch would be copied from one incident to the next, as `--accept-data-loss` was.
With a number, the command is refused again if a relay with still more turns up. Stopping the relay is no way round, because a member remembers a relay that it once saw ahead.

The same numbers let `override` say at which record history ends. It used to name a Raft entry.

## What it does not cover

A relay that has been down since the sequencers started is not asked. Requiring all of them would block the commonest override, which is for a dead machine and loses nothing.

## Tests

`RelayAheadTest` has the refusal at each member and the way through it, on real sequencers. `BestLogTest` has the cases of the table.
On a local cluster with simulated traders, one sequencer was killed 4 s before the two whose disks were then emptied. `override` refused, with 2,516 records at the relay and 1,240 in the log.
After `put-back` it said that history ends at 2,516, an order was filled, and the hashes agreed.

## The other faults of 590

| Fault | Mend | Test |
|---|---|---|
| `status` suggested `found` after a `put-back` | It does so only while no log has any entry | `RelayAheadTest` |
| "A capacity of 0" | The figure is confidential, so the warning leaves it out for a caller without a key | `OutdatedKeysTest` |
| A missing operator's key | `status` warns, and a refused action names the file and the variable | `OutdatedKeysTest` |
| `up` and `promote` waited in silence | After 10 s they give each node's reason, and ever more seldom when that changes | `WaitNoticesTest` has the waiting. `up` was also run by hand |
| `demo` gave no reasons | It counts rejections by their reason | `TallyTest` |
| `snapshot` waited in silence too | The same notices, with the snapshotters' reasons | `WaitNoticesTest` |
| `up` did not mention a history that could not open its file, and `fills` gave only SQLite's code | `up` adds a note, and the error names the missing directory | `UpAgainTest` |

Stumble 7's cause stays. A replica that has applied records beyond the promotion has to begin again from a snapshot, and halting is how it does so. Under systemd nobody has to act.
