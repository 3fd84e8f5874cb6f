# Upgrading from the real 0.3.0

**Problem.** Rolls had been proved only against a scratch release. Version 4 is the first real one.

`testing/upgrade/run 0.3.0` now trades a stop and a quote under version 4, and leaves others open for the rollback to cancel. It then has 0.3.0's front ends hand over those responses again, which they cannot read.
Its two clients cannot make the peak's load, so the benchmark got `--from-release` and faults for the cluster version. Each step is a fault of its own, so that the report gives each one's worst wait. That load has plain orders only.

| Run | Machine | Result |
|---|---|---|
| `run 0.3.0` at 8203f413, before stops existed | 7 shared processors | Passed. The longest wait was 379 ms, of 769,593 orders |
| `run 0.3.0` at ec0d63de | The same | No verdict: a time limit of my own ended it after the roll back |
| `run 0.3.0` at ed83d723 | The same | Passed. 238 ms, of 516,412 orders |
| `release-at-peak.toml` cut to 10,000 a second and 1,000 sessions, at 7a9b5b10 | The same | **Failed**, as below |
| The same at 01db4cbb | The same, with less beside it | Passed, with nothing shed. The worst wait was 309 ms in a roll, 39 at the activation, 54 at the rollback, and 122 with the leader killed at the activation |
| `release-at-peak.toml` at e6f8b9ce | 32 virtual processors | **Failed.** It executed 204,000 a second and shed 32%, and the worst wait was 39.8 s. Its time ran out before the checker had finished |

## The failures

The small run had two causes. The checker held the schema version in a `Shed` and in a report rebuilt from FIX against its own, which gave 852,000 false violations under 0.3.0. It now leaves the version out of those two.
It also had 202,812 late outcomes, with waits of up to 16 s, in the roll back. I was running another benchmark on the same processors in just those minutes, and the load's own lateness was 7.5 s at p99. The product was not changed for the run that passed, so starvation is likely but not proved.

At the peak, the host made the processors wait for 5,364 s, against 4 to 20 s in the next runs, so host and product cannot be told apart. Each witness took 49 to 67 s to catch up. The workload allows 200 s for a roll, so the later steps queued, and the last roll ended after the load had.
One machine that also makes the load has [about 7 idle processors](1423-earlier-figures.md#where-the-time-goes) at the peak, and a starting replica wants three. The next try should use separate machines and longer gaps. [C4](bugs/C4-no-upgrade-was-run-at-peak.md) stays open.

## In every build

`ReleaseUpgradeTest` rolled from this checkout to the scratch release. It now rolls from the last release, since that is what users will do, and both would take too long. The scratch release still runs side by side with this checkout, and `testing/upgrade/run` without arguments still rolls to it.
