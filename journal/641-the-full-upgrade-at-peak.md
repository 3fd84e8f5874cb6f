# 641: The full upgrade at peak, and a check that could not finish

## The problem

`release-at-peak.toml` rolls from 0.3.0, back and forward again at 300,000 requests a second, and had never had a verdict. The quiet machine at hand ends a command after 15 minutes, so [the check is a command of its own](../experiments/check-apart/README.md).
We expected it to take ten minutes. In the first run the model had not got through the 204 million records after 870 s.

## Why the model slowed down

On [a tape of the same traffic](../experiments/checker-speed/README.md), its cost grew as accounts came to have positions in more of the 200 perpetuals.

| The model's thread, in µs a record | Records 4 to 12 million | 28 to 36 million |
|---|---|---|
| Before | 3.4 | 4.9 |
| A price that changes neither the mark nor the funding no longer has positions counted again | 2.6 | 3.5 |
| Also, the watch for unhealthy accounts reads a kept sum of notional. Adding that up had grown to a fifth of the time | 2.5 | 2.4 |

Each row is one run on busy processors, so only the trend counts. The last was back at 3.3 from 40 to 56 million, when the machine was fuller; we did not separate the two causes.
The first change gains nothing while prices move. Neither checks less, and `KeptFiguresTest` holds every kept sum against a fresh one.

## The runs

All are on one machine of 32 virtual processors. A switch's figures are the longest waits that ended in each tenth of a second: their median in the two seconds before it, and their worst in the two after. Times are in ms.

| Code | Verdict | Shed | p99 | Worst wait | Rolls, s | Activation | Rollback | Activation with the leader killed | Finalisation |
|---|---|---|---|---|---|---|---|---|---|
| 7c227537 | **None.** The harness found nothing, but no answer was checked | 0 | 100 | 582 | 145, 140, 117 | 21, 58 | 18, 69 | 13, 112 | 14, 31 |
| 6567adbf | **Passed,** with every answer checked | 0 | 75 | 506 | 121, 123, 115 | 13, 54 | 14, 30 | 13, 95 | 12, 34 |

The host withheld 37 s of processor time in the first run, and 5 s in the second. In the second the model took a steady 2.1 µs a record, and the whole check 493 s.
The workload trades no stops, and kills the leader only at a switch. `testing/upgrade/run 0.3.0` has stops and a kill in the roll, at 2,000 orders a second.
