# C1, C3, K26, K27: At full size, overloads and failovers gave waits of up to 13 s

Status: partly fixed.

## How it showed

`crash.toml` and `flood.toml` had late outcomes in twelve runs of twelve, and `failover.toml` in three of six, mostly when a front end was killed. One run of `crash.toml` gave no report in 240 s (K26).

## Cause

The likely causes are [O7](O7-waits-had-no-bound.md), [O8](O8-late-requests-waited-for-timely-ones.md) and [O6](O6-behind-once-behind-for-ever.md), and for the failover [O3](O3-clients-gave-up-their-scouts.md) and [O11](O11-a-failover-waited-for-replays.md). Nobody knows why the one run gave no report, and seven later ones all did.

## Fix

Those of these five. The load keeps to the windows, and counts a refusal as shed.

## Test

`BoundedWaitTest` has the same overloads and failovers in simulated time. One of its cases is expected to fail. `crash.toml` has since passed one run of three, the only one on a calm host: see [the figures](../../docs/performance.md#what-the-fixes-cost). No test shows K26, since it has not been seen again.

## Cost

That of O7, and perhaps more. On a host that withheld much processor time, three runs of `peak.toml` shed 0.5 to 2.2 million orders, a third to a half of them refused by the library, where the code before shed 60,000 to 184,000. More time was withheld in the newer runs, but at equal amounts they still shed four to six times as much. We do not know why. In simulated time, with a capacity that jumps about, the venue executes as many orders as before or more. There, shed and refused orders together rise by up to a third, because a refused order brings no cancel and the trader offers another order instead.

## Still open

The workloads at full size have not been shown to keep the 2 s on a machine that they overload. One cause that remains is a failover at the start of an overload: `BoundedWaitTest.whenTwiceCapacityBeginsWithAnElection`.
