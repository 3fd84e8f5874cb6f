# DE1: A damaged old entry halted the leader

Status: fixed.

Found by: reading the new consensus ([journal 1131](../1131-leads-after-the-new-consensus.md)).

## How it showed

A follower came back, and the leader read from its disk the entries that it had missed. One failed its checksum, and the leader halted. If the damage lay beyond its checkpoint, it then started as a member that has lost data, just when another was behind.

## Cause

Every failed read of the log was fatal, although an entry that has been applied is needed only as a convenience.

## Fix

The log notes the newest entry that it could not read, and the leader reports `damage`. A follower that needs that entry, or a stamp from it, is told to take a checkpoint from beyond it. Peers already make one on request.
The leader still halts if the entry is not committed, since no checkpoint can then pass it.

## Test

`DamagedEntryTest`, in the simulation of the consensus.

## Cost

That follower fills its stream from the relays, as after a long absence.
