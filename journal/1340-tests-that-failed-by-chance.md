# 1340: Tests that failed by chance

**Problem.** CI failed at a54928fff in one test of about 5,000, `TwinTest.itTakesNoPartAndSaysWhy`, which had passed in every run of ours. The output named the line, and not what the assertion had found.

A second try for failed tests was ruled out, since it hides real races. Instead, the modules with real clusters ran in a loop beside other work, at load averages of 60 to 215, and each failure was traced.

| Test | How often | Cause | Mend |
|---|---|---|---|
| `TwinTest.itTakesNoPartAndSaysWhy` | Once in CI, and never in 250 tries with the gap widened | By reading, the rejoin guard kept its last reason after it was trusted. If that was "it has been replaced", the words came back at the next doubt, just before the event that the test reads. An operator could have been told to stop a sound node | The guard forgets a settled reason. `RejoinGuardTest` has the scene |
| `ForeignDiskTest.oneThatLedAloneTakesNoInput` | Two runs in three | The tests' spare relay was started for a member that waited for it, and stopped 20 ms later because another member was ready | It runs while any member waits |
| `BotsTest`, on funding | Once in about five runs | It waited for any positive funding rate. In seven scenes of ten, interest alone had given one before the position was opened, and the position then bore a funding only if a second had begun meanwhile. Ten more scenes all showed fees that match the rates | It waits for a rate that only the premium can give |
| `FailoverTest.aSubmitterThatReachesOneSequencerDoesNotPullTheLeadFromMore` | Once in about 25 runs | It looked only after it had closed both front ends. The time of the handover fits that moment, when the leader loses its five submitters and a follower has last reported its three. The log does not prove it | It looks while both are open |
| `MarketDataTest.aFailingReplicaDisconnects…` and `CatchingUpTest.subscribersThatFallFarBehind…` | Once each, in the same run | Suspected, and not reproduced. Both fill real sockets under a simulated clock that runs ten or more times too fast, so one of TCP's waits of 200 ms passes for a silent replica. The first failed with those words, and the second with a replay, which a move would need | Their clock keeps to real time. The steps and the assertions are the same |

My first guess for the second was that the member had rightly declined to stand, and that the test should accept that. The member's flags showed that it was waiting for the relay.

`testing/run` now prints what each failed assertion found.

Two more races were found by reading, and have not been seen. `RejoinTest.anOverrideAlsoWorksWhileTheSurvivorKeepsRunning` fails if its first override brings an election before its second is sent.
`SlowDiskTest.aFollowerWhoseDiskIsStuckIsNotReady` fails if the follower is starved for about 2 s. Both are left under [X44](bugs/X44-tests-that-failed-once.md).

A second reading gave a likelier cause for `CatchingUpTest`: its venue time was the real clock's, so on a slow machine the stream's reviews came more often than its subscriber said what it wanted. Calling `venue.stepVenueTimeToo()` at its start passed one run of the class. That line is not in the test yet, since no whole run has seen it, so the test may still fail by chance.
That leaves a lead in the product. `Books.poll` schedules those reviews by venue time, so a thread that catches up many times faster than real time may drop runs that are wanted, which costs a replay.
