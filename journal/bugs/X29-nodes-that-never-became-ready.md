# X29: In a few starved runs, a node never became ready

Status: open.

Found by: the work that [journal 682](../682-the-closing-check-in-short.md) describes.

## How it showed

One chaos schedule never became ready, and another gave no final hash.

## Cause

It is not known.

## Fix

There is none yet.
