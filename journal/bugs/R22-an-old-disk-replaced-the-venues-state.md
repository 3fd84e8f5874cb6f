# R22: One replica's old disk replaced the venue's state

Status: fixed.

Found by: a tester of the operator's tools, on real processes.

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
