# D15: A node whose `format` file was damaged stopped for good, and said to start a new cluster

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed

With that file zeroed or empty, a sequencer exited with the status that is not restarted.

## Cause

Anything but the current number was taken for another release.

## Fix

A file that holds no number is damage. Nothing then says which release wrote the rest, so the node moves it to `damaged-TIME/`, reports `damage`, and starts as on an empty disk. The outsider later flipped 7 into 3, so a number below 7 beside the file `cluster`, which no earlier release wrote, is damage too. Damage that gives a higher number still needs an operator, but no single bit does that to a 7.

## Test

`DataFormatTest`, whose first call is the one that refused, and which fails without the fix. The reproduction says that the node comes back by itself.

## Cost

The node fetches everything again, and counts as having lost its data until then.
