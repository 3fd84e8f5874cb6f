# C1, C3, K26, K27: At full size, overloads and failovers gave waits of up to 13 s

Status: partly fixed.

Found by: running the workloads at full size, at c2afe8e.

## How it showed

`crash.toml` and `flood.toml` had late outcomes in twelve runs of twelve, and `failover.toml` in three of six, mostly when a front end was killed. One run of `crash.toml` gave no report in 240 s (K26).

## Cause

The likely causes are [O7](O7-waits-had-no-bound.md), [O8](O8-late-requests-waited-for-timely-ones.md) and [O6](O6-behind-once-behind-for-ever.md), and for the failover [O3](O3-clients-gave-up-their-scouts.md) and [O11](O11-a-failover-waited-for-replays.md).

## Fix

Those of these five. The load keeps to the windows, and counts a refusal as shed.

## Test

`BoundedWaitTest` has the same overloads and failovers in simulated time. On a calm host `peak.toml`, `crash.toml`, `flood.toml` and `storm.toml` have each passed once, and on a slower machine `failover.toml`
and `outage.toml`. There `crash.toml` still had five late outcomes: see [the figures](../275-the-figures-of-the-first-release.md#on-a-calm-host).

A later `crash.toml` on the calm host was in time, but failed for [its risk replicas](C2-risk-replicas-fall-behind.md), and shed 6.4 million. Both have been worked on since. On the slower machine three runs of three then [still failed](../275-the-figures-of-the-first-release.md#with-the-present-admission), with 30, 1 and 1 late outcomes, but with the risk replicas in time.

On a faster machine, 3a99bf5c passed `crash.toml`, `peak.toml`, `flood.toml` and `failover.toml`, once each. In the crash it shed 634,802 of 15 million requests, of which the library refused 118,440, and the worst wait was 1,040 ms.

We take K26 for no bug, though that one run left nothing to prove it by. It was stopped from outside after 240 s. The same commit needs 197 s on a calm and faster host, and is silent for the last 96 of them, while the checker works.
A host a quarter slower explains it, and no run since has hung.

## Cost

That of O7. In `crash.toml` the venue also executes a third fewer requests than c2afe8e. Other fixes have made each request dearer for the core's thread, which cost 8 to 18% before admission was changed.

## Still open

On a slow machine that also makes the load, `crash.toml` fails with a few late outcomes, and executes a third fewer requests than before the fixes. In two of its last six runs a replica was also not ready, or still behind, at the end, so its hash was not compared; the cause is not known, and no test shows it.

An election in the first second of an overload, at desks that are short of processor time, is [mended](../534-slow-desks-warn-sooner.md): `BoundedWaitTest.evenIfTheDesksAreShortOfProcessorTime`.
