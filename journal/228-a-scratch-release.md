# Proving an upgrade before there is a next release

## The problem

The upgrade tests ran today's build beside the same build less one class. They could not show that two schemas or two sets of tables can run together.

## Options

| Option | Verdict |
|---|---|
| A version that adds nothing | It needs one class to be compiled, and suits the test of the commands. No output or snapshot changes its shape |
| Test-only messages and tables in the product | Both sides would have them, and every release would ship them |
| A patch, or a branch | It goes stale with every change to the lines around it |
| A script that edits a copy of the sources | Chosen. Each edit must match or the script fails, and the build took 10 s |

The load is two clients on the jars of release 0.2.0, which check their outcomes, fills and balances. The benchmark's checker would need a reference model of the scratch version.
So this shows nothing about 300,000 requests a second, or about the time that the switch itself takes.

## Runs of `testing/upgrade/run`

All were at 2,000 orders a second, with twelve nodes on eight shared processors.

| Run | Result |
|---|---|
| While a whole test suite had priority on the same processors | It ran out of its 20 minutes in the third roll |
| Beside other tests | Passed. The longest wait of 946,717 orders was 1,473 ms. The library refused 3,704 and the venue rejected 7,659, for reasons that this run did not record. Only shedding is now allowed |
| Beside other tests, at 5e8d4e24, with the leaner core and the new admission | Passed. The longest wait of 810,382 orders was 990 ms. The library refused 325, and none was rejected |

## What it found

`LiveUpgradeTest` had once counted twelve replaced nodes where eleven were due. A roll's plan includes any node that is not ready just then, so as to wait for it, and the roll reported the size of its plan. It now counts restarts.
