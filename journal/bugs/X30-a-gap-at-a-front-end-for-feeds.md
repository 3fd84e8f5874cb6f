# X30: A front end for feeds once had a gap, and sent its subscribers away

Status: open.

Found by: the work that [journal 651](../651-why-the-feeds-fell-behind.md) describes.

## How it showed

It happened while the books of `target.toml` were being filled.

## Cause

It is not known.

## Fix

There is none yet.
