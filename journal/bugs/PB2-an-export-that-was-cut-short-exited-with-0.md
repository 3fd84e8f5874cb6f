# PB2: An export that was cut short exited with 0

Status: fixed.

Found by: the outside test of the public interfaces, at 24bad843.

## How it showed

`statement --csv` to a full disk said nothing and exited with 0.

## Cause

Both `PrintWriter` and `System.out` swallow errors, and nobody asked them.

## Fix

`Main` asks both after every command. It then says that the command has run but its output could not all be written, and exits with 1.

## Test

`UnwrittenOutputTest`, which failed before.

## Cost

A command whose reader leaves early, as `head` does, now fails too.
