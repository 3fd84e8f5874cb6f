# TO4: Going back to cluster version 3 ends protections and timers silently

Status: fixed.

Found by: the second outside test of the operator's tools.

## How it showed

A maker with no open order had a protection and a timer. The operator went back to version 3, and activated 4 again. The maker was told nothing, and its next orders were unguarded.

## Cause

Version 3 can hold neither, and the rules clear both with no output.

## The first fix

`cluster-version --roll-back` refuses to go to version 3 while an account that is not blocked has a protection or a timer, and names those accounts. So each maker has either turned its safeguard off itself, or cannot trade until an operator lifts the block. No maker can hold a rollback up.

The core cannot do that, or tell anybody. Those records are executed under versions 4 and 3, whose results are released, and which replicas of release 0.4.0 may be computing alongside. Version 3 also has no state in which to remember who had a safeguard.
So the check is lacking for a program that sends the requests itself, while the replica that is asked runs 0.4.0, and for a safeguard that is first set in the last second.

It concerns only a venue whose final version is still 3. Going back from version 5 keeps both.

## Fix

A front end sequences a program's own `SetVersion` for version 3 as one for version 0, which every released core rejects. Only the command goes back. It checks for guarded accounts a second time after `PrepareRollback`, from which record nobody can set a safeguard, so none slips in during the last second.

For a while the command refused too ([journal 851](../851-removing-the-unsafe-ways.md)). That broke promises 111 and 127, and [was undone](../1201-promises-in-their-released-words.md).

A front end of 0.5.0 still passes the request on, for as long as a roll leaves one running.

## Test

`UnsafeRequestsTest`, and on real processes `MigrationTest.aClusterThatWasKilledUnderLoadGoesOnWithAllThatItHadAcknowledged`.
