# SG7: A list of only commas counted as no option at all

Status: fixed.

Found by: a reading of the operator's commands.

## How it showed

`--roles ,` was taken without complaint, and a session with no roles is an administrator.

## Cause

Splitting such a list leaves nothing, which is also the default.

## Fix

Every option that takes a list refuses one of only commas.

## Test

`EmptyListTest`.
