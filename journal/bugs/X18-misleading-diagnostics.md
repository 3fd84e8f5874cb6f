# X18: Some diagnostics mislead while disks are stalled or full

Status: open.

Found by: the work that [journal 670](../670-the-other-runbooks-followed.md) describes.

## How it showed

Orders got `Overloaded` while the gauges of overload stayed at 0, and `demo` passed with most of its orders rejected.

## Cause

It has not been looked for.

## Fix

There is none yet.
