# RC4: `override` gave up an order that a stopped relay held

Status: fixed.

Found by: the outside test of the whole cluster under faults.

## How it showed

Two disks were lost, and only the sequencers were started. `override --accept-data-loss` succeeded, and an acknowledged order that the relays' disks held was gone.

## Cause

As in [RC3](RC3-two-old-disks-lost-an-order.md), a silent relay counted as having nothing more.

## Fix

`override` is refused until each relay has answered or is named with `--lost`, as `put-back` is. The names go to `overrides.log`.

## Test

`SilentRelayTest.anOverrideGoesWithoutItOnlyIfItIsNamed`, and `recovery.pml` with `-DSILENT_AT_OVERRIDE`. On real processes the command was refused, and named both relays.

## Cost

An override for a dead machine has to name that machine's relays.
