# S43: An operator whose keys were out of date was told that the venue was down

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

With files from before a change of authorities, or with keys that had ended, `status` showed all 16 nodes as `down`, and `transfer` said "no sequencer leads". Trading went on throughout. Those are the words that begin the runbook for a lost quorum.

## Cause

Every failure to get a status counted as silence, and silence as not leading.

## Fix

A node whose handshake was turned down, by either side, is shown as `unknown`, with a pointer to the runbook for keys. A command that finds no leader says which sequencers it has not heard, and why. `hashes` and `readdress` name the keys too.
Every check of safety still counts such a node as silent.

## Test

`OutdatedKeysTest`, seen to fail first.

## Cost

`status` has one more state.
