# UL106: Checks were lost with the audit and the attacks

Status: fixed.

Found by: a model's review of the checks that release 0.6.0 had loosened or lost.

## How it showed

When the outsider took over from two other drivers ([journal 1501](../1501-one-driver-from-outside.md)), six things were not carried over.

## Cause

They were judged to have their like in the outsider, or to need more than it had.

## Fix

| Lost | Now |
|---|---|
| A run must have substance | `substance=1`, which `audit` has |
| Fixed combinations of faults, and a rush without a majority | The eight acts of `combined.py`, in `audit` |
| Drop copy is held against the replay | `replay-drop-copy-differs` |
| A restart is timed until a login | `front-ends-of-each-kind-killed` logs in at all four ports |
| Guesses from many addresses | An act of `hostile-2`, from 32,000 addresses. The old attack had millions |
| A slow link under four loads | The schedule `slow-links`, which has a verdict |

## Test

Every audit doctors its drop copy in two ways. With `plants=1`, it also plants two lacks of substance.

## Cost

An audit takes about a minute longer.
