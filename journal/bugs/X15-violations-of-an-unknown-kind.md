# X15: One starved run had violations of an unknown kind

Status: open.

Found by: the work that [journal 611](../611-what-is-left-of-the-short-waits.md) describes.

## How it showed

A run of `spot.toml` on an experimental build counted 22,762 violations. Its log was lost, and two repeats had none or only late outcomes.

## Cause

It is not known.

## Fix

There is none yet.
