# P11: When the leader died just as a newcomer was admitted, the other three once elected nobody until it came back

Status: open.

## How it showed

Once, in the outsider's `members-changed-as-the-leader-dies`, on a busy machine. Three members were growing to five, and the leader was killed within moments of logging the first newcomer's admission. Nobody led for 8 s, until it had been started again. Nothing was lost.

## Cause

Not found. The logs show that the admission was in the dead leader's log, so all three others may have been needed, and that at most one term was spent in between. They do not show how the three stood.

## Fix

None that is known to be one. A review found one state that fits: a newcomer that has the longest log and is a candidate that asks nobody. That is mended (D10), but to get there its thread had to stand still for 375 ms at one exact place, so it is probably not what happened.

## Test

There is none that fails, since nothing has repeated it: not 7 such kills on real processes, nor about 120 in one JVM, most of them with random delays, lost votes and slow appends. `MemberChangeTest` and `RandomMemberChangesTest` have the scenes that are understood. If it is seen again, keep each sequencer's `/status` and threads from during the wait.

## Cost

None.

## Still open

Once, when the leader of three sequencers was killed just as a fourth was admitted, the others elected nobody until it was started again; nothing was lost. The cause is not known and over a hundred tries did not repeat it, so no test shows it yet (the outsider's `members-changed-as-the-leader-dies` is the scene).
