# OP5: A finalisation that a promotion had lost halted the promoted site

Status: fixed.

Found by: the outside test of the operator's tools.

## How it showed

Version 5 was finalised while the standby was cut off. That site was promoted, and went back to 0.4.0. When the old site returned, its word that version 5 was final halted every node of the venue, and it confirmed orders itself.

## Cause

Finality spreads from any node's files, whatever its history, but only a record that a promotion can lose closed the way back.

## Fix

`--finalise` first marks the directories of the standby's sequencers, and is refused unless most of them answer. Only then does it send the record. `--roll-back` is refused once any node's files are final, so an interrupted or lost finalisation can only be finished.

Believing only peers of the same history was rejected, because the nodes that halt are those of 0.4.0.

A program that sends `FinaliseVersion` itself skips the first step. So after a promotion, `--roll-back` is also refused until every node of the old site has answered, or has left the cluster file. That check was skipped if no sequencer led just then, so the command now waits for a leader. This was found by reading, and has no test of its own. The check does not help if the activation was lost too. And a venue that is restored from a backup made before the finalisation, and rolled back, is still halted by a node that is started on a later disk.

## Test

`TwoSiteFinalisationTest`. The first reproduction now ends at the finalisation, which is refused while the sites are cut off from each other.

## Cost

A version cannot be finalised while most of the standby's sequencers are down.
