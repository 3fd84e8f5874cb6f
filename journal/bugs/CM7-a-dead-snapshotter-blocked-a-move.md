# CM7: A dead snapshotter at the old site blocked a move

Status: fixed.

Found by: the outside test of the fixes to backups, by reading.

## How it showed

It was shown only with made-up statuses, and not on real processes. The move would wait two minutes, and blame a snapshotter of the new site.

## Cause

A silent snapshotter may hold an older snapshot, so every gap within the stream counts as replayable meanwhile. The move waited until none did.

## Fix

While a snapshotter is silent and the old site has another that is ready, the move only waits until the new site's archives reach as far back as that one's. Its message names whoever is silent.

## Test

`MoveCommandTest`.

## Cost

None.
