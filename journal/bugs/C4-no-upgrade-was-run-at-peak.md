# C4: Nothing shows that an upgrade at peak keeps the 2 s

Status: open.

Found by: running the workloads at full size, at c2afe8e.

## Cause

`upgrade.toml` runs only in the spread layout, which one machine cannot carry at peak.

## Fix

`workloads/upgrade-compact.toml` rolls every binary, switches the rules and rolls them back in the compact layout. It passed at e0f8ffac with a worst wait of 311 ms, but like `upgrade.toml` it rolls the binaries at 40,000 orders a second.
`workloads/upgrade-at-peak.toml` does all of it at 300,000.

## Still open

No roll of the binaries has been shown to keep the 2 s at peak. The check is `./meridian bench workloads/upgrade-at-peak.toml`, which is too large for a build.

`workloads/release-at-peak.toml`, which rolls from 0.3.0, [failed its one run](../403-from-the-real-release.md#the-failures), on a starved host.
