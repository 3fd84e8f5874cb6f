# S20: `readdress` and `hashes` passed the runbooks' tests without having heard the nodes

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

`readdress` ended with `0 have not` while a node was paused. `hashes` said that all agreed on one answer of five. `witness --remove` went down to one witness without a word.

## Cause

Silence was counted as nothing, and success was the absence of a refusal.

## Fix

`readdress` counts a silent node as one that has not, unless the operator names it with `--down`. `hashes` says `not known` and exits 3 unless a majority of the witnesses gave a hash. `witness` needs `--fewer-than-three`.

## Test

Three cases of `MaintenanceTest`, each seen to fail first. The reproduction says "gone".

## Cost

Two new options, and a new exit status.
