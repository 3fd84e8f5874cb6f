# R17: Once a relay's file in /dev/shm was deleted, no replica of that machine could start, and the relay said "ready"

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed
Running replicas kept their mapping. One that restarted never got the stream.

## Cause
The relay made the file once and never looked at it again.

## Fix
`SharedMemory` looks every second, in the background, whether a replica would find the file. If not, it makes another, moves the log's ring to it, and publishes it. Running replicas follow, as they do after a restart of the relay.
If that fails the relay is not ready. Halting would have been simpler, but a cleaner of `/dev/shm` takes every relay of a machine at once.

## Test
`RelayFaultTest.aRelayWhoseSharedMemoryIsDeletedMakesItAgainForOldAndNewReaders`, which failed before. The reproduction says "gone".

## Cost
Two looks at a file each second. At the move, the machine's replicas may wait some tens of milliseconds for that relay.
