# X44: Some tests have failed once on a starved machine

Status: open.

Found by: the work that [journal 681](../681-a-build-beside-other-work.md) describes.

## How it showed

`DurabilityTest` and `FixOrdersTest` failed as a machine ran out of memory. At load averages over 130, so did `KeyChangeTest`, `ActionCopiesTest`, `OrderEntryTest`, `MemberChangeTest` and `FailoverTest`, which are X45 and X46. [A simulated seed](../324-a-seed-that-failed-once.md) failed once too, which is X47.

## Cause

Starvation is suspected, and has not been shown.

## Fix

There is none yet.
