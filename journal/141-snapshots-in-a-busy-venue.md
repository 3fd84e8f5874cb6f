# 141: A busy venue takes a snapshot about every 30 s

**Problem.** The newest snapshot could be 10 million records old, which is five and a half minutes at 30,000 a second. A replica that has just
started replayed 4.1 million records in 3 to 6.5 s ([140](140-a-snapshot-that-was-not-there-yet.md)), so that alone could take all of the 10 s that a restart may take.
A fresh snapshot on demand ([025](025-a-quicker-way-back.md)) does not help, since after a power cut no snapshotter is current.

| Option (all reasoned) | |
|---|---|
| Every million messages | Every 3 s at peak, and each stops the snapshotters for 1.4 s |
| Every 30 s | An idle venue with a million orders would write 90 GB a day |
| **After 30 s, if a tenth of the usual number of messages has gone by** | No venue takes them much more often than one at peak already did, and a quiet one is unchanged |

**Result.** In the three runs of 140 that had traded at 30,000 a second for over half a minute, the snapshot was 0.05 to 0.8 million records old.

**Limit.** The replay still grows with the rate: up to 3 million records at 100,000 a second, and 9 million at peak.
