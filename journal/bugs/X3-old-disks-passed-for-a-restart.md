# X3: Old disks passed for a harmless restart

Status: partly fixed.

Found by: a review of the limits that the manual admitted.

## How it showed

First as [RC3](RC3-two-old-disks-lost-an-order.md). After that fix, one sequencer was killed and an order was acknowledged. Then the other two and both relays were started on earlier copies, and the venue opened without the order.

## Cause

A relay's answer counted as proof that the stream had gone no further, even if the relay had itself lost records.

## Fix

A relay says that it may have forgotten records if its directory is a copy, was empty, or has outlived its shared memory. Members then wait for an operator if most of them, but not all, are on copies or have lost their data. See [765](../765-what-shows-that-records-are-gone.md).

Snapshots of whole disks do not look like copies. For those, the members now also hear the replicas and the continuous backup, and give the standby's relays time to answer. They wait for an operator if any has seen more. See [932](../932-who-knows-better.md).

A replica or a backup that comes within reach only after the election now closes the books. See [UL1](UL1-a-late-replica-was-not-heard.md).

A cloud restores a snapshot as a new volume, whose serial number is no part of its bytes. So the mark of a directory also names the disks under it, and is a copy's if none of them is left (`Volumes`). It is an attribute of the mark, and not a file, so release 0.6.0 leaves none behind that is out of date.
A hypervisor's generation ID would also show a snapshot that is put back in place, but Linux keeps its value from programs.

## Test

`OriginalMarkTest.aWholeDiskIsACopyIfNoneOfItsVolumesIsLeft`. On real processes, a venue that was started on a copy of its image kept its books closed. That was a loop device, and no cloud's volume was tried.

`SilentRelayTest.copiesWaitForAnOperatorIfItMayHaveForgottenToo`, `copiesGoOnByThemselvesIfItHasForgottenNothing`, and `evidence.pml` with `-DNO_DOUBT`. On real processes the scene above now waits, and goes on after `override`.

`OldDisksTest` has a running replica, a restarted one and a backup each keep the venue closed. `SilentRelayTest.oneAtTheStandbySiteIsGivenTimeToAnswer` and `hearsay.pml` have the rest.

## Cost

Copying two whole machines of a stopped venue now needs an `override`, and so does moving both to new volumes.

## What no fix can reach

If two machines go back to snapshots on the same volumes, the third was down, and nobody else within reach has seen more, every byte is what it would be after a power cut at that moment. No rule can open the venue in one case and not in the other, as the model shows with `-DSNAPSHOTS` and `-DALWAYS_ASK`.
A client that names its timeline is told of the loss. For the others, the runbook has the operator mark the directories as copies. `DamagedLogTest.soIsAReturnOfEveryHolderToASnapshot` is expected to fail.
