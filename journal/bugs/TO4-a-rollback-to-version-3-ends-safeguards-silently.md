# TO4: Going back to cluster version 3 ends protections and timers silently

Status: open.

Found by: the second outside test of the operator's tools.

## How it showed

A maker with no open order had a protection and a timer. The operator went back to version 3, and activated 4 again. The maker was told nothing, and its next orders were unguarded.

## Cause

Version 3 can hold neither, and the rules clear both with no output.

## Why it is open

Those records are executed under versions 4 and 3, whose results are released and must replay as they did. Version 3 also has no message in which to say it, and no state in which to remember it.

It concerns only a venue whose final version is still 3. Going back from version 5 keeps both.

## Test

`TimeLimitsTest.aRollbackTellsTheOwnerOfAProtection`, in `core/scenarios`, is expected to fail.
