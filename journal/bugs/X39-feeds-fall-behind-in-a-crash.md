# X39: Market data and drop copy fall behind in a crash

Status: open.

Found by: the work that [journal 680](../680-the-target-on-the-release.md) describes.

## How it showed

Under `target.toml` they were up to 10 s behind. With both front ends of a standby silent, web reads once took 4.9 s, which is X42.

## Cause

It is not known for every run.

## Fix

There is none yet.
