# X4: Damage that passes for a torn tail on every holder loses an order

Status: partly fixed.

Found by: the reasoning in [018](../018-hidden-damage-takes-a-majority.md).

## How it showed

After a power cut, the last 250 ms of the log are damaged on every member that had fsynced an order, in a way that looks like a torn write. The venue goes on without the order.

## Cause

The mark that says how far a log was fsynced is itself forced only every 250 ms.

## Fix

The order is now kept if any relay holds it, even one that is down at the start ([RC3](RC3-two-old-disks-lost-an-order.md)).

If none does, every copy is destroyed, and no fix can bring the order back. A second fsync before each acknowledgement would only make the loss known, and only while the mark escapes the same damage. We did not put that on every order's path. A client that names its timeline is told.

## Test

`DamagedLogTest.suchDamageOnEveryHolderIsNoticed`, which is expected to fail.

## Cost

That of RC3.
