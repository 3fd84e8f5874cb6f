# R30: After the runbook had taken a dead snapshotter out, `gone` was never said

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

A snapshotter was taken out of the cluster file and the other restarted, as the runbook said. A trader who asked for a response that had since been dropped was told to try again, for ever.

## Cause

`gone` needs the word of every snapshotter, and a replica reads the cluster file only at its start. The runbook did not have the others restarted.

## Fix

It now does, and says that `drain` refuses the only risk replica. No code has changed: a replica that stopped waiting by itself could say `gone` of output that an absent snapshotter has.

## Test

None, since only the runbook was wrong. With those restarts the reported case gets `gone` at once.

## Cost

A restart of each replica.
