# MA4: One bad bit made a relay erase the only copy of confirmed orders

Status: fixed.

Found by: the outside test of clocks, disks and partitions.

## How it showed

One relay alone held 20 confirmed orders, behind a bad bit in its newest segment. At its start it cut the file there, kept no copy, and reported only `stream_torn`.

## Cause

`SegmentWriter` took any bad block for a torn tail, and deleted a segment with a bad header.

## Fix

A relay looks for sound blocks behind the damage (`Salvage`). They become a segment of their own, so it reports its true end, `put-back` can read them, and the damaged part is fetched like any older segment.

A checksum alone cannot admit them, since a trader's payload can look like a block ([136](../136-a-payload-that-looked-like-an-entry.md)). The damaged block's header could, but a bad sector takes many headers with it. So the relay notes the last digest at each write, and a run without that digest is only kept aside.

By reading, a kill in `AbandonedBlocks` could leave half a copy under the name that `replay --files` reads. The copy now gets its name when it is whole. That has no test.

## Test

`RelayRestartTest`. On real processes `put-back` restored every record.

## Cost

Each background write of a relay also writes eight bytes to `stream-end`, which is not forced.
