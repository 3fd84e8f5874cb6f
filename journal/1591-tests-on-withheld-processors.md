# 1591: Tests on withheld processors

**Problem.** CI has failed by chance twice, and most of the tests that did so were never seen to fail again ([X44](bugs/X44-tests-that-failed-once.md)). Earlier searches added load. But a host that withholds a processor differs from load: the thread on it stops for hundreds of milliseconds, while the others go on.

[`withhold`](../experiments/withheld-processors/withhold) imitates that with a real-time thread on each processor, in bursts of random length.

| Slow tests of | Conditions | Failures |
|---|---|---|
| `cluster/sequencer`, `cluster/stream`, and 19 classes of `testing/harness` | Three JVMs on three processors, nothing withheld | None |
| `cluster/sequencer` | The same, with 55% withheld in bursts of up to 400 ms | 1 of 134 |
| `cluster/sequencer` | Two processors, with 50% withheld in bursts of up to 800 ms | 2 of 134 |
| `cluster/stream`, `cluster/replica` | The same, twice each | None |

## One cause

All three failures were an election that the scene had not planned. A burst longer than `election_timeout_ms` stopped the leader, and the others rightly replaced it.

| Test | What the election did |
|---|---|
| `FailoverTest.aLeaderThatMostSubmittersCannotReachHandsOver` | It moved the lead before the complaints could, so the old leader never gave that reason. The log shows the election and no handover |
| `TimelineTest.neitherAFailoverNorARollingRestartBeginsOne` | It came while another member was restarting. That makes two faults, after which a new timeline is right. The log shows the election |
| `MemberChangeTest.theLeaderDiesWhenOneOldMemberHasTheAdmissionAndTheOtherHasNot` | The leader stepped down while one follower was cut off and another's disk was stalled, so nobody could be elected. This is inferred from the members' last status |

The same election can make a test pass for the wrong reason: several scenes only check that the lead has left a leader which cannot be reached.

| Option | Verdict |
|---|---|
| Accept the other outcomes | No. The tests would be weaker |
| A long timeout for every test of the sequencers | No. The scenes that silence a leader test the default |
| **A timeout of 10 s in the scenes that name their leader and never silence it** | Chosen, for eleven scenes, among them the first above. Their steps and assertions are the same, and now only the scene's own cause can move the lead |
| The same for the other two | Tried, and undone after a review. They crash their leader, so the timeout is part of the fault that they test |

Our first guesses were wrong. We suspected that tests with separate networks shared names in `/dev/shm`, but every name there includes its node's directory. We also suspected elections that never end on slow machines, and saw none.

## Tests that a change of timing draws anew

The simulation has no chance, but every change of timing gives each seed another run. Two of its tests failed so while version 7 was being made. One had found a real race ([LM8](bugs/LM8-two-states-accepted-at-once-were-both-refused.md)).
The other looked for a planted bug that only 2 seeds in 1,000 had ever shown. That bug and the next rarest, which the 371st seed showed, now have runs in which a front end is sure to be left without its replicas.

## What is left

The second and third tests above can still fail if a host withholds a leader's processor at the wrong moment.
The tests of `testing/system` were not run under `withhold`, since they need more processors than were free. So X44 stays open for them.

## Two more, found later

- **`TimelineTest` once lacked 25 of 1,200 acknowledged requests after a put-back.** It destroys every sequencer's copy once the relay has the leader's newest number, but a request is acknowledged before it is numbered. With numbering slowed by 40 ms it failed in the same way. `awaitRelay` now first waits for the leader to number all that it has committed, and the slowed test then passed.
- **`MixedSequencersTest` once lost a member.** By reading, a leader that loses the lead ends the action, and can still commit the change, which the test had taken for refused. The test now makes all four members again before it tries once more. A second reader forced that case, and it passed.
