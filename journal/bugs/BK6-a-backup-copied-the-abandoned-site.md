# BK6: A backup copied the abandoned site after a promotion

Status: fixed.

Found by: the outside test of backups and standby sites, at 24bad843.

## How it showed

The sites could not hear each other, and the standby was promoted. A backup on a machine that reached both exited with 0, and held the old history.

## Cause

It read from any relay of either site, in the order of the cluster file.

## Fix

Only nodes with the most promotions count in the roll call, and only relays in their timelines are read ([710](../710-what-a-backup-believes.md)). A continuous backup repeats the roll call for each part.
`replay`, `lost` and the other commands that read the past now choose their relays by promotions too.

## Test

The second half of `TwoSiteBackupTest`, and `RollCallTest.oneRelayOfThePromotedSiteOutranksAllOfTheOldOne`.

## Cost

None beyond that of [BK4](BK4-a-backup-succeeded-without-confirmed-records.md). A backup that reaches no node of the promoted site cannot know of it, and still copies the old one.
