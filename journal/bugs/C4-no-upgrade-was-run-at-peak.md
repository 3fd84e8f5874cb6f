# C4: Nothing shows that an upgrade at peak keeps the 2 s

Status: open.

Found by: the tester who ran the workloads at full size, at c2afe8e.

## Cause

`upgrade.toml` runs only in the spread layout, which one machine cannot carry at peak.

## Fix

`workloads/upgrade-compact.toml` rolls every binary, switches the rules and rolls them back in the compact layout. It has not been run.

## Still open

No upgrade has been shown to keep the 2 s at peak. The check is `./meridian bench workloads/upgrade-compact.toml`, which is too large for a build.
