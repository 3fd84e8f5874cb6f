# OP3: An upgrade stopped the continuous backup for good

Status: fixed.

Found by: the second outside test of the operator's tools.

## How it showed

Once version 5 was final, the backup of release 0.4.0 could open no link. It blamed the relays, and did not exit.

## Cause

The runbook named only the nodes, and the backup took a refusal for silence.

## Fix

Release 0.4.0 cannot be changed, so each node now lists the hosts of older tools that are connected to it (`older_tools`), and `cluster-version --finalise` is refused while there are any.
This release's backup exits when a node names a final version that it lacks, and a service manager then starts the newer one. The runbook has a step for the backup and the web servers.
A backup of 0.4.0 that has no link at the moment of the finalisation is missed, and `BackupLate` then pages.

## Test

`ReleaseUpgradeTest` runs the real older backup, and `ClusterVersionCommandTest` runs this one against the next version.
The reproduction no longer gets its scene: on real processes, its finalisation was refused with the address of the old backup.

## Cost

The backup must be restarted before the finalisation.
