# 700: An old history never wins

## The problem

Three tests on real processes lost acknowledged orders that some disk still held. In [RC3](bugs/RC3-two-old-disks-lost-an-order.md) and [RC4](bugs/RC4-override-passed-over-a-stopped-relay.md), a relay that was down counted as having nothing.
In [SQ4](bugs/SQ4-an-old-disk-won-after-a-put-back.md), the logs on disks from before a `put-back` outranked the venue's. The options that were not chosen were only reasoned.

## When must every relay answer?

| Option | Why not, or why |
|---|---|
| When most sequencers are on copies | A snapshot of a whole disk, and damage that passes for a torn tail, do not look like copies |
| A majority of the relays | One relay is enough for a client to have heard of a record |
| **Whenever members that have forgotten nothing do not meet every majority** | Chosen. It is exactly when the sequencers cannot vouch for their log |

This reverses [610](610-override-asks-the-relays.md), which would not block the override for a dead machine. That override now names the machine's relays.
The price is that after a power cut one dead relay needs an operator. Sequencers that were only killed remember, and wait for nobody.

## How does a recovery outrank disks that it cannot see?

| Option | Why not, or why |
|---|---|
| Add a constant to the survivor's term | A second recovery from the same old disk reaches the same term |
| Take the term from the clock | One wrong clock would decide which history wins |
| A member discards a log that lacks a committed timeline | Every member that missed a cold start would count as an empty disk, so one more lost disk would stop the venue |
| **Derive the place from the history** | Chosen. Every recovery begins a timeline, so a later one always counts more |

The term is 100,000 for each timeline, within the billion of its promotion. The index of a new checkpoint is five billion for each timeline and two for each record. It has to leap too, because a follower cannot go back behind its own checkpoint.
An override makes no checkpoint, and needs none: a disk whose checkpoint is beyond the best log has records that were given up, and is shut out.

The leap assumes fewer than 100,000 elections for each timeline, and fewer than 10,000 timelines. Two recoveries from the same history share their terms, and are told apart by their timelines, as before.
No format changes.

[recovery.pml](../docs/models/recovery.pml) checks the rules on terms and relays with three sequencers, two relays and five records, and finds a violation with each of eight rules taken away. It has no indices, and no changes of members.
