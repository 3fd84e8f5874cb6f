# S40: `replay --files` ignored `--outputs`, `--order` and `--diff`

Status: fixed.

Found by: a model's test of the operator's tools, on real processes.

## How it showed

With `--outputs` it listed orders as if they had caused nothing, and exited 0. The runbook for a lost quorum also said that such a replay could settle which of two states is right.

## Cause

No core runs over stream files, and the command did not look at the options that need one.

## Fix

It refuses them. The runbook says what the listing can show.

## Test

`ReplayFilesTest`, seen to fail first.

## Cost

None.
