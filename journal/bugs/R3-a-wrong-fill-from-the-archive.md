# R3: A bit that flipped in a snapshotter's memory reached a client as a wrong fill

Status: fixed.

## How it showed
A fill of 700 came back as 4,796 when the trader resumed, and nothing raised an alarm.

## Cause
Output waited for up to ten minutes in the archive's batch with no checksum, and the page's was then made over the damage. Three more places had the same hole:
the archive's questions and answers on the network, frames that wait in a front end for the other replica, and the newest messages that the feeds and clearing front ends keep.

## Fix
- A batch keeps a total of its messages' sums, with their streams and numbers. `ChunkWriter` sums each page again after making its CRC. If the totals differ, nothing is published and the replica is fenced.
- An answer's checksum is made from the verified page, and covers the stream and number asked for. A question has its own. A frame that fails closes the link, and the read is asked again.
- A waiting frame is verified again when it is taken.
- `MessageRun` keeps a CRC of each message, which is checked before it is sent. A damaged run is emptied, so a replica replays it.

Not covered: bytes between two checksums within one cycle of one thread, bytes queued for a client's socket, and a book snapshot, which a feeds front end makes from checked frames and holds only until it is sent.

## Test
`ArchiveFaultTest` (three cases), `ReplicaPairTest.aFrameThatIsDamagedWhileItWaitsIsNotPassedOn` and `MarketDataTest.messagesThatAreDamagedInTheFrontEndsMemoryAreFetchedAgain`. All failed before. The reproduction says "gone".

## Cost
A snapshotter's core sums each message, and its background does once more. A feeds or clearing front end makes a CRC of each message when it keeps it, and once in each cycle that sends it. None of this was timed. The archive's wire has changed.
