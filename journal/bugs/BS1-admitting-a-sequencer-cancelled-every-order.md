# BS1: Admitting a sequencer while one disk was full cancelled every order

Status: fixed.

Found by: the outside test of the sequencers' mends.

## How it showed

One member of three had a full disk, and a fourth with room was admitted. Every resting order was cancelled with `DisksFull`.

## Cause

The fix of [SQ1](SQ1-one-full-disk-cancelled-every-order.md) caused it. The quorum rose before the newcomer's first report, and the core takes a silent node for one with no room.

## Fix

The quorum rises only 10 s after a change of the voters (`DiskVoters`), and a newcomer reports at once. By reading, the voters at the other site in a move were silent too, and they now report as well.

## Test

`DiskVotersTest`.

## Cost

For those 10 s the venue goes by the smaller majority.
