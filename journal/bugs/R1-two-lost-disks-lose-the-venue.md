# R1: Losing the two snapshotters' disks lost the venue, although three witnesses held its state

Status: partly fixed. No rule can be right while one core is the only copy of the state, as the last two sections show.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed

After history had been dropped, both snapshotters were given empty disks. They never came back, `ready-to-stop` let a witness be stopped, and that witness was then lost too.

## Cause

Only a snapshotter could write a snapshot, and it could start only from one. Nobody else held a copy while both were well, and `StopSafety` never asked whether a replica could come back.

## Fix

Every replica keeps one certified snapshot in reserve, and a loader that finds none at the snapshotters asks every replica. If there is none in reach, any replica saves its own state (`Rescue`).
If no majority of witnesses is left to certify it, it stays on that disk until an operator accepts it (`LastState`, `meridian accept-state`). `StopSafety` refuses a replica while no other holds a snapshot to start from.

A rescue alone would not do: two of three machines take two witnesses with them, and the survivor's state could then not be certified. The reserve keeps that case within the rule that a majority computes everything.

## Test

`LostDisksTest`, in simulation, and `StopSafetyTest.aReplicaStaysUntilAnotherHoldsASnapshotToStartFrom`. Without the fix the replicas stay at "loading a snapshot". The reproduction says that the bug is gone.

## Cost

Each replica needs disk for two snapshots, copies one each time the stream has moved past its reserve, and asks the snapshotters for their lists every 2 s. History stays up to a minute longer for a replica that is slow to renew its reserve. Output older than the surviving snapshot cannot be made again. In the last resort trading waits for an operator, and the state rests on one replica's word. Snapshotters that come back empty replay from the oldest snapshot, which can take as long as the retained history does; in the compact layout nobody liquidates meanwhile.

## Review

A review found that the first fix could give wrong answers. It handed the survivor's state out by itself, so a survivor that had misread one order became the majority: in all eight cases of
`aSurvivorThatHasGoneWrongDoesNotBecomeTheMajority` the witnesses certified a wrong chain or a trader was told a wrong quantity. No proof is to be had, since the survivor's core has gone past the last certified number. So it is now an operator's decision,
and the state is kept in a file that outlives the process meanwhile.

It also found that empty snapshotters started from the newest snapshot on offer, and so gave up output that the stream could still have made (see K20).

The test of the last resort had excused a stopped drop copy, and with it every check of subscribers. It now excuses only a firm that has been told by name that a message is gone. Such a message was put out between the last certified
number and the survivor's state, by replicas that were then wiped, so nothing is left to make it from.

## Second review

The venue needed an operator although the survivor had lost nothing. There were three ways to that, and each now has a case in `LostDisksTest` that failed first.

| The survivor | Now | Test |
|---|---|---|
| Was not a matching replica, and so kept no reserve | Every replica keeps one | `aReplicaThatIsNoWitnessIsEnoughWithNoOperator` |
| Had a reserve that the stream had just left behind | A snapshotter drops no history beyond the reserve of a replica that answers, for up to a minute (`HistoryRelease`) | `theStreamLeavesNoReplicasOwnSnapshotBehind` |
| Had just started with an empty disk | It keeps the snapshot that it loaded | `aReplicaThatHasOnlyJustComeBackEmptyIsEnough` |

It also found that a state which awaited the operator was never checked or saved again. If that file was damaged, `accept-state` failed for ever, although the core was sound, and a restart then lost the venue.
The file is now checked with the other snapshots, and written again (`aStateThatIsDamagedWhileItAwaitsTheOperatorIsSavedAgain`).

## Third review

That check could itself lose the venue. It set the file aside after one failed read, also when the process had restarted and no core was left to save it again. The file now stays until a sound one has
taken its place (`theOnlyStateIsNotGivenUpBecauseItCouldNotBeReadForAWhile`).

A survivor that the returning witnesses or its own replay showed to be wrong kept its wrong state on offer until a newer snapshot existed. It now sets it aside when it is fenced (`aStateThatTheWitnessesHaveOutvotedIsNotKeptOnOffer`).

The reserve also made restarts slower. While no snapshotter ran, a replica replayed everything since its own reserve, although the witnesses had saved newer snapshots. It now asks every replica then
(`AbsentSnapshottersTest.aReplicaThatRestartsMeanwhileMovesToTheWitnessesSnapshot`). See also [R19](R19-a-slow-replay-was-not-skipped.md), and [S26](S26-the-runbook-threw-away-undelivered-output.md) for a runbook that left the reserves behind.

The replicas of one machine renew their reserves at about the same time, and each asks only for room for its own. That was read, and not run at size.

## Output that was lost with both archives

The stream could be far shorter than the archives, so losing both lost the output between. Both are now [kept for the same period](../225-keeping-output-for-a-stated-time.md), and a third replica holds the snapshots at the stream's start.
A replay then makes the whole period's output again (`ShortOfDiskTest.theWholePeriodsOutputIsMadeAgainAfterBothArchivesAreLost`).

## Why the rest needs an operator

What is left is a survivor with no certified snapshot of its own, so that its core is the only copy. A core applies a record before the witnesses have spoken of it, and cannot go back.
Take two runs in which all other replicas lose their disks just after record N. In one the survivor has applied N rightly. In the other it misread N, and its seals and hashes agree with what it read.
Nothing that is left differs between the two but that state, and there is no earlier state from which to apply N again. So a rule that goes on in the first run gives wrong answers in the second, which is
`aSurvivorThatHasGoneWrongDoesNotBecomeTheMajority`. Only a second, older copy of the state tells them apart, and that is what the reserve is. Holding it in memory too would take most of another heap in every replica.
It would also only move the limit, since the same fault can spoil that copy or end its process. The witnesses' hashes do not help either. They stop at the last record that a majority attested, and the survivor's core is beyond it.
A core that waited for the witnesses before each record would never be beyond it, but a witness cannot wait for itself.

## Still open

If the last replica has no usable snapshot either, because its own disk was lost or full, or the stream moved on while it was out of reach or no snapshotter ran, the venue waits for `meridian accept-state`. Nothing can prove that state right. `LostDisksTest.theMemoryOfOneReplicaIsEnoughWithNoOperator`
