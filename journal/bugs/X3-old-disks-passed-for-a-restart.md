# X3: Old disks passed for a harmless restart

Status: partly fixed.

Found by: a review of the limits that the manual admitted.

It was shown on real processes as [RC3](RC3-two-old-disks-lost-an-order.md), which has the cause, the fix, the test and the cost.

## What no fix can reach

If the disks of all sequencers and all relays are returned to snapshots of one moment, every byte is what it would be after a power cut at that moment. No rule can open the venue in one case and not in the other.
A client that names its timeline is told of the loss. For the others, the runbook has the operator mark the directories as copies. The test of [X4](X4-damage-on-every-holder.md), which is expected to fail, shows such a loss.
