# 572: Runs of the closing check

These are all the runs of [that check](570-checking-while-the-hot-paths-were-rewritten.md). Unless it says otherwise, a run had 7 processors of a machine whose load average was between 40 and 350. So a missed time proves little.

**The check of the last code, dd5c5995, is incomplete.** Two runs of the whole CI filled the machine. That code has had no run at peak and none with power cuts and TLS. `testing/closing-check` has never been run whole.

## Before the last code

| Commit | Run | Result | Remarks |
|---|---|---|---|
| 0e6e243c | `self-test-3 seed=57001` | Could not be made, and then held | A new plant broke the judge. Then every plant was caught |
| 4717c9c7 | `annex seed=5701` | **Broken:** `slow-restart` | 3.4 s (P20). All else held through 16 faults |
| 4717c9c7 | `promotion seed=5701` | **Broken:** `promotion-loss-unlisted` | The judge counted each move of funds twice |
| 4717c9c7 | `chaos`, 5 from 570100 | Passed | |
| 13994716 | `fix-orders seed=5702` | **Broken:** three of the annex's checks | Its large offer ran out |
| 13994716 | `web_guards`; `promotion seed=5702` | Both held | |
| ad69ed93 | `fix-orders seed=5702` | Held | 55,003 FIX orders were entered |
| ad69ed93 | `wild seed=5702`, with every client, TLS and power cuts | **Broken:** `slow-recovery` | 34 to 42 s |
| ad69ed93 | `peak seed=5703`, on a quiet machine | Could not be made | It lacked nftables |
| f6c293c1 | `clients seed=5704` | Could not be made | The nodes were not ready in 90 s |
| e5f4e4c1 | `full-archive seed=5704` | Could not be made | The driver looked at a file as it was renamed |
| fe6a5ce1 | `fall seed=5704` | **Broken:** `late`, `disconnected`, `rejected-in-calm` | Waits of 19 s before any fault. It has had no quiet run since |
| 15e12858 | `sql seed=5704` | **Broken:** `late` | After everything was killed. The rows were right |
| 15babf34 | `backups seed=5704` | **Broken:** `late` | After the restores |
| 8714450a | `wildest seed=5704` | Held | |
| 8714450a or just after | Simulation, 10,000 seeds from 57,050,000 | Passed | |
| The same | `full-archive seed=5704` | **Broken:** `late` | After everything lost power |
| The same | `clients seed=5704` | **Broken:** `late`, `model`, `slow-restart` | 2.5 s. The model lacked a rate limit's figures |
| ae03a0cb | `annex seed=5705` | **Broken:** 13 checks, `annex-entered-twice` among them | At a load average of 320 a sequencer was not back in 90 s, orders waited 310 s, and the FIX engines left before their last answers. The tag was repeated after 242 s |
| 4c01a904 | `fall seed=5704` | Could not be made | The nodes were not ready in 90 s |
| 4c01a904 | `peak seed=5703`, on 32 quiet processors (Zen 3) | **Broken:** `late`, `rejected-in-calm` | The outsider's own five threads were 4 to 7 s behind, so most orders expired. No answer was wrong. Try `threads=2` there |
| 4c01a904 | `full-archive`, `backups` and `power tls=1`, with `seed=5704`, each on 8 quiet processors | **Broken:** `late`, and in the last `slow-recovery` | The backlog after a restart of everything, which took up to 39 s under TLS. Nothing was lost |
| 4c01a904 | `clients seed=5704`, likewise | **Broken:** `model`, `slow-restart` | 5.6 s. The model stopped at a login, as in the next run |
| 91bfdd9f | Ten times `followers-paused`, with `passwords=1 limits=1` | **Broken:** `late`, `model` | A login with an old password. The mended model held on the same record |
| 80b8afe5 | `self-test seed=5706` | Held | Every plant was caught |

## On dd5c5995, with the seed 5710

| Run | Result | Remarks |
|---|---|---|
| `web_guards` | Held | |
| `chaos` 571000 to 571002, and 571005 | **All four failed** | At a load average of 350, two were late by up to 12.5 s, and in one of those drop copy stalled. Two never became ready |
| `chaos` 571000 to 571009, with less beside them | Passed | That includes the same four. Ten is a tenth of what was wanted |
| `annex`, on 16 shared processors | **Unfinished** | After all 16 faults, the annex's Python client hung instead of ending. Its record was judged without times, and held: 17,359 named orders, 4,086 stops and 981 replays. The main load's record was not judged. That client now ends by force, which no run has tried |
| The search for theft | **Failed** | The judge's mistake, at seed 2524025. The 400 sieges found nothing |
| The same seeds, with that mended | **Unfinished** | It had found nothing when it was stopped after 44 minutes of processor time |
| Simulation, 10,000 seeds from 57,100,000 | **No verdict** | At the lowest priority, it ran into the limit of 30 minutes |

## Not run

Nothing ran for an hour, and the outsider's `standby` was not repeated with its changed readers. No run damaged a state large enough for the new scrub in the background, as `divergence.toml` does.

The mends of the judge of theft (21ce6fa5) and of the hang (8c2f2a44) were taken back, because the whole build had not run with them. Apply them again before the next check.
