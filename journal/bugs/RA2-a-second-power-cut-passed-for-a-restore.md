# RA2: A second power cut passed for a restore

Status: fixed.

Found by: a test of the consensus on real processes.

## How it showed

Sequencers that lost power just after a start took their own directories for copies, and the books stayed closed.

## Cause

Each start deleted and made anew the directory `original`, and only then noted its time.

## Fix

A second mark vouches for the directory while the first is renewed. Release 0.6.0 reads the first as before.

## Test

`OriginalMarkTest`.

## Cost

A few more fsyncs at each start, in the background.
