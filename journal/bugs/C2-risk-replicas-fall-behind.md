# C2: Risk replicas fall over 2 s behind in a falling market, and then liquidate nothing

Status: open.

## How it showed

`RISK_BEHIND` came in all seven runs of `workloads/crash.toml`, and 104 times in 150 s with 4.6 million resting orders.

## Cause

Saving a snapshot was one cause (R15). Beyond that, a risk replica applies every record and takes its looks on one thread, and nothing slows the sequence for its sake. While it is behind it
proposes nothing.

## Fix

None yet. Two are left to try, and both need runs at full size on an idle machine. Front ends could count the faster risk replica's lag when they admit orders, which bounds it by construction. Or a replica that is
a little behind could go on proposing, since the core judges each proposal afresh; but its looks would then slow its catching up.

## Test

`KeepingUpTest.liquidationGoesOnWhileTheRiskReplicasAreBehind` is expected to fail. It shows what the lag costs, and not the lag itself. The workload has not been run again.

## Cost

None.

## Still open

In a falling market at full load the risk replicas can fall over 2 s behind, and they liquidate nothing until they have caught up, which can cost the insurance fund money:
`KeepingUpTest.liquidationGoesOnWhileTheRiskReplicasAreBehind`.
