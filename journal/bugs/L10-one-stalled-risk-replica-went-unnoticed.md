# L10: In a roll, or with faults from outside, one stalled risk replica went unnoticed

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

By reading. harness.md also still described an earlier and more forgiving `RiskWatch`.

## Cause

`LagJudge` did not know which replica was being stopped, so it asked only that one of them kept up.

## Fix

A roll's node is excused in its own turn alone. The `--outages` file names a risk replica that is under a fault, and excuses no other. harness.md says what `RiskWatch` does.

## Test

`LagJudgeTest.inARollARiskReplicaMayBeBehindOnlyInItsOwnTurn`, which replaces `inARollOneRiskReplicaMayBeBehindButNotAll`. It refuses what that allowed.

## Cost

None to the venue. Whoever hurts a risk replica from outside a benchmark must now write that down.
