# 340: Clients that name no timeline

## The problem

[211](211-clients-and-lost-history.md) judged such a client by its number. Once the new branch had sent that number to anybody, a client with the lost message and one with the new sent the same bytes
([U21](bugs/U21-a-nameless-client-resumed-across-a-loss.md)). Both must be refused or neither, and a restore looked just like a restart that lost nothing.

## Options

| Option | Verdict |
|---|---|
| Refuse every such number after any new timeline | Sound, but after one harmless restart every released client stops at its next move |
| Put the timeline in the high bits of the numbers that such clients see | Sound for responses, but a response would no longer have one number for life, and feed messages carry theirs in shared buffers |
| Believe a client that has been refused, and then refuse the others | Any trader could stop all the released clients |
| Tell the two apart by address, or by the range of the last connection | It only narrows the hole |
| Make the venue know of a loss, and refuse every such number after one | Chosen |

## The design

An `override` was already named as a timeline's cause. A restore now is too: each sequencer notes the change time of an empty directory, which no copy can keep (`OriginalMark`). An inode number would not do,
since ext4 reuses it at once, and a file's change time moves when a backup links to it.

After either, a number beyond the fork is in doubt for a client with no name. For a feed that lasts, and costs a snapshot at each reconnection, which released subscribers know how to take.
For responses it lasts until the password changes: a program that remembers the lost branch has only the old one. So no new command was needed.

## Cost and limit

Moving most of a stopped venue's sequencers by copying counts as a restore. A return of all of them to snapshots of whole disks is invisible from inside, so the runbook has a step for it, and the rule of 211 remains.
