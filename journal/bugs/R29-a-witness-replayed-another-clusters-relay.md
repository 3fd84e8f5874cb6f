# R29: A witness replayed the stream of another cluster's relay

Status: partly fixed.

Found by: the tester who runs the outsider, with a whole machine on an earlier cluster's disks.

## How it showed

The relays halted, rightly. But the witness, which had no files, refused a sound snapshot as another history's, and replayed the relays' 581 records. Once they had been emptied it said `stream_forked`, and was never ready again. No client saw anything wrong.

## Cause

A core read any relay whose next block followed on, and every first block does. The snapshot was judged by a relay that had added a block, which [R22](R22-an-old-disk-replaced-the-venues-state.md) took as the sequencers' word.
But a relay also takes blocks from its neighbour, so two with disks of one other history can vouch for each other.

## Fix

A relay is *vouched for* once it has taken a block from a majority of sequencers, or from a relay that is vouched for. It says so in its status and its shared memory. Until then no replica takes a record from it, or judges a file by it.

## Test

`RelayFaultTest.twoRelaysWithAnotherClustersDisksDoNotVouchForEachOther`, which failed before.

## Cost

After an outage in which all relays have restarted, a replica without files begins its replay only once there is a quorum, as one with files does. A relay's status has a new flag.

## Still open

A sound relay can skip to the stream of one that has another cluster's disk and has got further, and the venue's state and snapshots can then be lost; `replay` can also print that cluster's records. No test shows it yet.
