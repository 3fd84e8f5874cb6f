# R22: One replica's old disk replaced the venue's state

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

Records had been given up as lost for good, and trading had resumed. Then a snapshotter was started on its old disk, which held a snapshot of the abandoned history. At the next restart the witnesses loaded that snapshot, agreed, and certified it.
A confirmed deposit was gone, an abandoned one was back, and a trader read other bytes under all its response numbers. An earlier cluster's disk did the same.

## Cause

A saved file was known by its number alone. Nothing tied it to the stream that it came from.

## Fix

Every snapshot, last state and chunk of output carries the digest of the block in which it ends (`Stamp`). Its holder checks it against the stream before it offers anything (`DiskCheck`), and so does whoever loads or copies it.
[docs/agreement.md](../../docs/agreement.md#files-of-another-history) has the rules, also for files beyond either end of the stream.

## Test

`OtherHistoryTest`, in the simulation, with abandoned records and with another cluster. The cases with such files, and that of a snapshotter that is cut off, fail with the checks taken out.

## Cost

A replica that has files loads only once a relay of its machine follows the sequencers and has reached those files. So after a power cut the load follows the election, and without a quorum a restarted replica answers nothing.
A snapshotter that has had no record for 10 s serves no output. A snapshot is up to 6 KB longer, and a chunk 32 bytes.

Output that the stream has left behind is judged by time. That assumes that venue time moved on, during the outage, beyond the last abandoned record, and that this outage is among the 256 longest.

## Review

A test of the replicas found three holes in the first fix, all on real processes.

**A snapshot of another history vouched for that history's output.** With one of a machine's two relays dead, the stream seemed to reach back further than it did. A snapshot that was too old to be judged was loaded, and the old output was judged by it. A trader read the other history's responses.
Old output is now judged only by a snapshot that the stream vouches for, or by a core that the witnesses agree with. Until then the archive takes in no chunk, since one of this history would vouch for the rest at the next start.
The tests are `OtherHistoryTest.norDoesADeadRelayVouchForItsOutput` and `itsOutputIsKnownAfterAReplayFromADeadRelaysFiles`, and `UndeliveredOutputTest.anArchiveThatMayNotServePublishesNothing`.

**A snapshotter that waited for room never carried on, if it had no record for 10 s meanwhile.** The fix had caused this. An archive that might not serve did not look for room, and it might serve again only once its core had run.
It now goes on looking (`UndeliveredOutputTest.anArchiveThatMayNotServeStillSeesThatThereIsRoom`).

**Another history's mark of how far it had given up output stayed in force.** Neither snapshotter then replayed a gap before that number, and a trader was told that a fill was gone.
The mark is now forgotten when a chunk is moved aside, or if there is no chunk to vouch for it (`OtherHistoryTest.whatItHadGivenUpIsForgotten`).

Reading that code again found three more, each then shown by a test.

**A dead relay kept a snapshotter waiting at another history's snapshot.** The running relay no longer reached back to it, so it could not be judged. The dead one's files did, so no later one was fetched, but its blocks did not follow on.
A relay that has been passed over no longer counts towards where the stream starts (`OtherHistoryTest.aDeadRelayDoesNotKeepItWaitingAtTheOtherHistorysSnapshot`).

**The mark survived if all chunks were from before the histories parted.** Now only a chunk that reaches as far as the mark vouches for it (`OtherHistoryTest.evenIfAllOfItsChunksAreOfTheHistoryThatTheyShare`).

**The tools of history took any snapshot on offer,** so `replay` could show another history's state, and `hashes --replay` could say that sound replicas differ. They now hold its stamp against the stream
(`LookingBackTest.orWhileOneOffersASnapshotOfAnotherHistory`). So they cannot use one that the stream has left behind, even for its own number.
