# 1520: A shorter manual

## The problem

The pages on internals had grown by one sentence for each mend, until they were lists of thresholds and exceptions. The README ended in 54 bugs of every weight. One step of a runbook held five conditions.

## Pages on internals

Each now opens with its invariant and one example, and names the class that holds its constants. These counts are by `wc -w`, and "before" is commit 111e1db04, which has the full old text.

| Page | Before | After |
|---|---|---|
| `sequencer` | 4,043 | 1,786 |
| `stream` | 3,615 | 1,049 |
| `front-ends` | 3,002 | 1,686 |
| `agreement` | 2,641 | 1,396 |
| `simulation` | 1,742 | 826 |
| `harness` | 1,686 | 1,178 |
| `core` | 1,580 | 1,114 |
| `theft-search` | 1,525 | 862 |
| `checker` | 1,495 | 942 |
| `liquidation` | 1,153 | 567 |
| All ten | 22,482 | 11,406 |

**About 3,400 of those words were moved and not cut,** so the true saving is about a third. Retention, directories, gauges and events went to `storage.md`, the bytes to `formats.md`, and the sequencer's limits to `limits.md`.
What was cut is tuning constants, and the minor cases of mechanisms whose classes the pages name. The old page on the benchmark was wrong about its backstop, which needs `backstop_firms`.

`connections`, `queries`, `stops` and `web-server` were not shortened. They are protocols and references for users, who cannot look a constant up in the code.

## Known issues

The README went from 2,363 words to about 1,300. It keeps the nine bugs that lose data or give a wrong answer, and `defects.md` has 41.
Four are in `limits.md`, because their pages argue that no fix can exist: C5, R1, O7 and K18. K17, K22, P16 and X35 stay defects, since each page names something that could still be built.

## Runbooks

Each step is now one action, and conditions are tables, which made the pages no shorter. Their writer followed them on local venues with simulated traders, on a very busy machine. A reboot was imitated by deleting the sequencer's `seal`.

| Scene | Result |
|---|---|
| Two disks lost, by `recover` | As written |
| One sequencer dead and another rebooted; a relay that cannot be started | As written |
| All sequencers on old copies, by `put-back` | The books were held although nobody had given an override. The page had said otherwise |
| Records given up, and the loss settled | `status` could not show every node ready, because the history waits for `rewind-history`. That step now comes first |
| No snapshot left | As written |
| A site lost beside an arbiter; a site and the arbiter lost, a promotion, and the return | As written. No record was lost, so `meridian lost` had nothing to list |
| A revoked key, and new authorities | As written, but with no election |
| From 0.5.0 to version 6, and back without finalising | As written |

Nobody followed the steps for two histories, clocks in doubt, refused actions or the history's database, nor most rows of the tables of refusals.
