# L12: The audit's 50 ms for a replica's fault were measured from its worst calm, and left requests out

Status: fixed.

## How it showed

By reading.

## Cause

The allowance was added to the worst of four calm stretches, one of them while the nodes were compiling. Requests that were answered on another connection were not timed. The forgery that proves the check had been made larger.

## Fix

The allowance is added to the lower median of the four. Every request is timed, from when it was first sent, on whichever connection. The forgery is the smallest delay that must show.

## Test

The audit's own forgery. [Journal 192](../192-the-promises-checked-from-outside.md) has its runs.

## Cost

None to the venue. The audit needs idle processors more than it did.
