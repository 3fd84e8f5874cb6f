# P11: When the leader died just as a newcomer was admitted, the other three once elected nobody until it came back

Status: open.

Found by: the outsider.

## How it showed

Once, in the outsider's `members-changed-as-the-leader-dies`, on a busy machine. Three members were growing to five, and the leader was killed within moments of logging the first newcomer's admission. Nobody led for 8 s, until it had been started again. Nothing was lost.

## Cause

Not found. The logs show that the admission was in the dead leader's log, so all three others may have been needed, and that at most one term was spent in between. They do not show how the three stood.

## Fix

None that is known to be one. Two states were suspected at first, and both are mended.

- A newcomer that has the longest log and is a candidate that asks nobody (D10). To get there its thread had to stand still for 375 ms at one exact place.
- One of the three keeps asking for pre-votes, and a second keeps saying yes and so refuses the third, which alone could win (P18). That spends no term and can last for seconds. But it needs the quick election to have passed the second one by, and a reading of Ratis 3.2.2 found no way to that but a lost request.

A review found that P18 does not explain it even then. P18 lasted because the one that could not win never heard the one that could. Here all three reached each other, and the asker says yes to the longer log too, which puts off its own timer. So it stops asking, and within a second the second member is free again.

A third state was found later, by reading Ratis's side of appends, votes and timers against ours, and is mended too. A late copy of an append could make the newcomer forget its admission while its log was the longest ([D25](D25-a-late-append-undid-a-change-of-members.md)).
That fits all that was seen: it spends no term, and lasts until the old leader returns. But it needs the leader's link to the newcomer to have been replaced just then, and nothing shows that it was.
The same reading went through every order of the three logs, with and without the joint entry, the final one and the next newcomer's, and found in each a member that stands and gets the votes.

The silent name server of P10 is not the cause. A newcomer that starts with no checkpoint is among its own first members, so Ratis never looks its name up.

A member that has had no leader for 2 s now logs how it and its peers stand, which is what was missing.

## Test

There is none that fails, since nothing has repeated it: not 7 such kills on real processes, nor about 120 in one JVM, most of them with random delays, lost votes and slow appends. A review added six with the logs set by hand, in which either old member missed the admission or the newcomer heard the leader last, and each elected within about a second. `MemberChangeTest` and `RandomMemberChangesTest` have the scenes that are understood.
`MemberChangeTest.theLeaderDiesWhenOneOldMemberHasTheAdmissionAndTheOtherHasNot` is the nearest to what the logs showed: three members grow to four, the admission is uncommitted, and all three survivors are needed. It passes.
The outsider's `rounds` keeps making the scene, and if nobody leads within 5 s it saves every sequencer's status and threads. It has killed the leader in 22 changes of members, additions and removals, and another was elected each time ([195](../195-two-hundred-rounds-of-faults.md)).
Nine more kills on real processes, each as the leader first showed four members, had small segments, 2,000 orders a second and very busy processors. Another member led within 0.9 s each time.

The model of members had left out a newcomer's floor, and that it is sent entries which are not committed. [With both](../../experiments/newcomers), Spin finds an electable member in each of 603,861 states of four sequencers and 4,091,728 of five, if the floor comes from a leader that has committed its whole log.
With a floor at an entry that then dies with its leader, it does find states with no leader. Those that were read need a second fault, such as a member that restarts during the change, which P11's scene did not have.

Ratis's server has since gone, and [the simulation of the consensus](../1060-independent-checks-of-the-consensus.md) plays this scene with the engine that replaced it. In 2,345 seeds input never waited for over 1.4 s.

## Cost

None.

## Still open

Once, when the leader of three sequencers was killed just as a fourth was admitted, the others elected nobody until it was started again; nothing was lost. The cause is not known and over a hundred tries did not repeat it, so no test shows it yet (the outsider's `members-changed-as-the-leader-dies` is the scene).
