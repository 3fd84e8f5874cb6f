# 681: A build beside other work

The whole of `.ci/run` ran three times for release 0.4.0, each time from a fresh clone on 32 processors.

| Commit | Seconds | Beside it ran | Result |
|---|---|---|---|
| 832875d7 | 566 | The hour's soak | **Failed** in `BoundedWaitTest`. That was a regression, and [621](621-a-window-after-an-outage.md#whose-silence-counts) has its mend |
| b202978f | 691 | The soak and the closing check. The machine ran out of memory once | **Failed** in four tests |
| 57997a30 | 653 | A few simulated seeds, and perhaps the end of the closing check | Passed, with the same product code and tests as b202978f |

Nothing was mended between the last two, so the four failures count as open.

| Test | What is known |
|---|---|
| `SimulationTest.aSeedAlwaysGivesTheSameRun` | Its files in `/dev/shm` were deleted while it ran. A relay does that to the files of a process in another PID namespace, and `testing/closing-check` starts relays so. Do not run the two together |
| `DurabilityTest.noOrderIsAcknowledgedBeforeAMajorityHasFsyncedItEvenInAReusedSegment` | Its traced process failed within 20 s before the kernel killed a process for lack of memory |
| `FixOrdersTest.numbersGoOnAtAnotherFrontEndUntilTheyAreReset` | It failed in the same 20 s. That the lack of memory caused either is not shown |
| `TimelineTest.aRelaysDiskFromBeforeARestoreHoldsNobodyUpAndIsCutBack` | All three sequencers took a relay's abandoned records for lost ones, and waited for an operator. That is probably the product's fault, and errs on the safe side. The test is unchanged |

For the first we suspected `Runtime.maxMemory()`, which does vary under that test's collector, and the number of processors. Over a hundred repeats of those seeds, with no relay beside them, all gave the same runs.
