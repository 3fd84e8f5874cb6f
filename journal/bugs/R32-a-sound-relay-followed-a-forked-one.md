# R32: A sound relay followed one whose history had parted from the venue's

Status: partly fixed.

Found by: a tester of the fix for R29, on real processes.

## How it showed

The sequencers had gone on from an earlier copy, and a relay came back with the longer history that had been given up. Another relay, which was fetching history, read on from it past the fork, and stayed vouched for.
All three witnesses certified that history, and `replay` printed a deposit that the sequencers did not have. An empty relay could also fill itself from another cluster's, or skip to where that one began and wait there, and then nothing traded.

## Cause

The fix for [R29](R29-a-witness-replayed-another-clusters-relay.md) let a relay take any block that followed on from its own, whoever sent it. At a fork both do.

## Fix

A relay listens only to relays that are vouched for, as replicas and tools already did. That replaces R29's separate rules for the head, for skipping and for the first block after a skip.

The runbook for records that are lost for good has every relay stopped first. It now says so also of one that cannot be reached.

## Test

`ForeignRelayTest.aSoundRelayDoesNotFollowOneWhoseHistoryPartsWhereItsOwnEnds` and `anEmptyRelayDoesNotFillItselfFromAForeignOne`, which failed before.
`RelayFaultTest.twoRelaysWithAnotherClustersDisksDoNotVouchForEachOther` used to wait until one had filled the other up, and now requires that it does not.

## Cost

Relays that have all restarted in an outage do not copy from each other until there is a quorum. One that is behind the sequencers' retention may then skip history which a neighbour still has.

## Still open

A relay that runs on while records are given up for good stays vouched for, so other relays and replicas can take the abandoned history from it. Stop every relay first, as the runbook says, and one that cannot be reached before it is connected again: `ForeignRelayTest.nobodyFollowsARelayThatRanOnWhileItsRecordsWereGivenUp`.
