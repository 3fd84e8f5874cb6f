# C4: Nothing shows that an upgrade at peak keeps the 2 s

Status: fixed.

Found by: running the workloads at full size, at c2afe8e.

## Cause

`upgrade.toml` runs only in the spread layout, which one machine cannot carry at peak.

## Fix

`workloads/upgrade-compact.toml` rolls every binary, switches the rules and rolls them back in the compact layout. It passed at e0f8ffac with a worst wait of 311 ms, but like `upgrade.toml` it rolls the binaries at 40,000 orders a second.
`workloads/upgrade-at-peak.toml` does all of it at 300,000.

`workloads/release-at-peak.toml` does so from 0.3.0. It [failed its first run](../403-from-the-real-release.md#the-failures), on a starved host. After [two changes to draining](../550-what-a-planned-restart-costs.md) it [passed at 6567adbf](../641-the-full-upgrade-at-peak.md), with a worst wait of 506 ms. It is too large for a build.
