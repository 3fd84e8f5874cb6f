# 1282: Copying a snapshot disturbs a witness less

## The problem

In the target's fall a witness's heap grew by about 20 MB a second, although its young collections were few, and it then stopped for 50 to 90 ms to collect. While a zone is away, every order waits for such a stop.

Each replica keeps one snapshot in reserve, and renews it before the stream leaves it behind. With the benchmark's short retention that is every snapshot, and by default it is rare.
A copy came in parts of 2 MB. Each had a connection of its own, and so a handshake, and each was put in a new array, which is old from birth. Writing it took another buffer. The thread that read the parts is the one that hashes the core's output.

## Options

| Option | |
|---|---|
| **One link and one buffer for a whole copy, and parts of 256 KB for a replica that orders wait for** | Chosen. The size is a new field, which 0.5.0 ignores. A replica that loads a snapshot still takes large parts |
| A thread of its own for copies | The garbage and the bursts on the link would stay |
| No renewal in a rush | It would only move the copy out of the benchmark's phases, and keep more of the stream on disks that are filling quickly |

## What it gains

`DownloadTest` counts one link and one buffer, where there was one of each for every part. The two runs of [1280](1280-where-the-targets-time-goes.md) were on different machines, and in the second the witnesses also published the feeds.

| On a witness | Before | After |
|---|---|---|
| Growth of the heap in the fall, in MB | 470 | 150 |
| The same over all 90 s, with the cut | 940 | 550 |
| Share of the hashing thread that went on making arrays for parts | 4% | None in the profile |

So the stops should be rarer, but they are not gone: one came at the end of the second run. Much of what is left grew while the zone was away, probably in the buffers of new links to front ends.
