# R29: A witness replayed the stream of another cluster's relay

Status: fixed.

Found by: the outsider, with a whole machine on an earlier cluster's disks.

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

## Review

A test of the fix, on real processes, gave one relay the disk of an earlier cluster that had got further. Such a relay cannot halt until the sequencers come as far. Its neighbour passed on its head, so no replica was ready.
And when the sequence stood still for 2 s, the neighbour threw its own stream away and skipped to the foreign one.
A relay now takes the head only from sequencers and vouched relays, never skips beyond that head, and after a skip takes its first block only from them.
`RelayFaultTest.aSoundRelayNeitherSkipsToAForeignOneThatIsAheadNorPassesOnItsHead` failed before.

The same test had `replay` print that relay's records as the venue's. The tools of history now take records, the head and the oldest number only from relays that are vouched for.
`RelayFaultTest.norDoesAReaderOfHistoryTakeItsRecords` failed before. If every relay has restarted and there is no quorum, they refuse, and point to `replay --files`, which is what the runbook for a lost quorum uses.
`put-back` and the repair of a stream still read any keeper, and check the digests. [D30](D30-put-back-took-a-foreign-relays-history.md), [D31](D31-a-foreign-relay-kept-a-sequencer-from-catching-up.md) and [R32](R32-a-sound-relay-followed-a-forked-one.md) are the holes that were left.

Such a relay still said that it was ready, although no replica would read it. It is now ready only once it is vouched for, and until then says where its stream ends and where the sequencers' does.
A leader ticks ten times a second, so a sound relay waits no longer than that, even in an idle venue. The cost is that a relay which restarts while nobody leads is not ready until somebody does.
`RelayFaultTest.norDoesItSayThatItIsReady` failed before, and `ForeignRelayTest.soundRelaysThatAllRestartInAnIdleVenueBecomeReady` guards the other side.

Two more were found by reading. A replica's `Detour` believed such a relay's head, and would take its records if it had no digest to hold them against. It now reads only relays that are vouched for.
`DetourTest.theDetourDoesNotBelieveTheHeadOfAnotherClustersRelay` and `norDoesItTakeThatRelaysRecords` failed before.
And the foreign relay reported every sound sequencer as dissenting, since it held their blocks against its own. It now does that only once it is vouched for. `ForeignRelayTest.itDoesNotAccuseTheSequencersOfDissent` failed before.
