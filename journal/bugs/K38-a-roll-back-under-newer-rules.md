# K38: Going back to an older binary while the newer rules were in use was not refused beforehand

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

The first replica of the roll stopped with "the venue needs rules version 2", and had to be restored. This file is about that part of K38 alone.

## Cause

The operator's tool knew neither which rules were in use nor which a release has.

## Fix

Replicas show `rules_in_use`. `upgrade` asks the release's own classes for its rules, and refuses before it stops anything. `drain` and `ready-to-stop` refuse a replica if the release that they run from lacks the rules, which covers `deploy/roll`.

## Test

`StopSafetyTest.aReleaseThatLacksTheRulesInUseStopsNoReplica` and `LiveUpgradeTest`.

A review tried the two paths with no key, a revoked key and a front end's. Only the last gets anything: it can leave notes under its own name, which it could have sequenced itself.
The key of any other node can have up to 2,048 false notes written in each life of another node, or an altered copy of one that was lost. Each says which node it came from.

## Cost

None.
