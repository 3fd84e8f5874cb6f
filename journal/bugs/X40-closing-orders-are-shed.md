# X40: Closing orders are shed beyond capacity

Status: open.

Found by: the work that [journal 680](../680-the-target-on-the-release.md) describes.

## How it showed

At one and a half times its capacity, the venue shed 144 closing orders, and outcomes took up to 2.7 s.

## Cause

It has not been looked for.

## Fix

There is none yet.
