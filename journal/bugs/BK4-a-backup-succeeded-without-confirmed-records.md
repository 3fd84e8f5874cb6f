# BK4: A single backup succeeded without records that were confirmed before it began

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

The link between the sites was down, the venue confirmed a deposit, and a backup began at the standby. It exited with 0, and ended before the deposit.

## Cause

It took the newest record of whichever relays answered for the venue's. The age of a continuous backup rested on the same guess.

## Fix

The head now comes from a majority of the voters ([710](../710-what-a-backup-believes.md)). Without one, a single backup stores what the relays have and then fails with that record's number, and the age of a continuous one goes on rising.
That also replaces "no snapshotter answers", which a backup of a venue without a quorum used to say although they ran.

## Test

The first half of `TwoSiteBackupTest`, and `RollCallTest`.

## Cost

The backup's machine must reach the sequencers' peer ports. A single backup waits 3 s for a node that is silent, and 10 s for a majority.
