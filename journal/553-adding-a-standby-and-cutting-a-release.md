# 553: Two procedures that had never been followed

## Adding a standby

`testing/standby/add` follows [the manual's steps](../docs/standby.md#setting-one-up) on a venue of 0.3.0 with keys, at 500 orders a second, and then moves it and kills the old site. It takes about four minutes, so no build runs it.

| Run, on 7 shared processors and a shared disk | Longest waits: upgrade, restarts, new site |
|---|---|
| The first **failed** | 162 and 5,405 ms |
| The second passed, with no change and a probe of the disk beside it | 184, 266 and 415 ms |

The long wait came as the second front end was drained. We guessed that the first, just restarted with two sites in its file, was ready before it opened its port. It was not: both came within half a second, the port first.
The stream shows that for those five seconds entries were up to 0.5 s apart, and the risk replicas up to 1.4 s behind. So the whole venue was slow, and a move takes [five round trips](bugs/L1-a-move-takes-five-round-trips.md). We suspect the shared disk, and have not proved it.

## Cutting 0.4.0

The six steps by hand became `deploy/cut`. They had left out the version in the Java library's README. We cut 0.4.0 in a scratch clone, and ran the tests that then begin to hold the checkout to it.
`ReleaseUpgradeTest` failed there, because the scratch release edited a file that had been split. After that was mended, all passed.
