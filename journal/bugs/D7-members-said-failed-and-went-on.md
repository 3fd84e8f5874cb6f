# D7: `members --set` said that it had failed and went on, and no handover was possible meanwhile

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

A newcomer took over two minutes to catch up. The command exited with a timeout, and the newcomer became a voter afterwards. A stall of the leader's disk in that time stopped the sequence.

## Cause

The command made one request and took its timeout for a failure. Ratis refuses every handover while a newcomer catches up.

## Fix

The leader works in the background and answers within 20 s with what it waits for. The command asks again, at the next leader if need be, and fails only on a refusal, or says that the result is not known if nobody leads. When Ratis would refuse a handover, the leader asks its successor to stand directly.

A review found that a busy leader waited for ever for a newcomer that had died, and refused any other change meanwhile, since Ratis looks at a silent newcomer only when it is idle. It is now made to look, and gives up after 10 s. `MemberChangeTest.aBusyLeaderGivesUpOnANewcomerThatDiesWhileCatchingUp` failed before.

## Test

`MemberChangeTest.aSlowNewcomerIsReportedAsSuchAndDoesNotPinTheLead`, which failed before. The reproduction says that the bug is gone.

## Cost

The admin action's answer has `done` and `waiting_for`, and a caller must ask until `done` is true.
