# O6: A busy session that fell behind its responses once never caught up

Status: fixed.

Found by: a model's review of order entry, at c2afe8e.

## How it showed

A session that was sent 15,000 responses a second stopped reading for 0.4 s. It then fell a third of a second further behind each second.

## Cause

A session that is behind drops live output, and was given one replay of 1,024 responses in each round trip.

## Fix

A replay doubles, up to 8,192 responses, while it comes back full, and is taken whole once it has been asked for. A session that is sent more than that in a round trip is held to its [window](O7-waits-had-no-bound.md).

## Test

`CatchingUpTest.aBusySessionThatOnceStopsReadingCatchesUp`, which failed before. The reproduction says that the bug is gone.

## Cost

A connection that is catching up can hold one replay, about 0.5 MB at most, beyond its 128 kB.
