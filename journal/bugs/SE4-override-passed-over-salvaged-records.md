# SE4: An override gave up records that a relay had set aside, without a word

Status: fixed.

Found by: a reading of the mends of the relays.

## How it showed

Two sequencers were wiped, and the only relay had the last records in `stream-damaged/`. `override` succeeded.

## Cause

A relay told the sequencers only where its stream ended.

## Fix

It also names the last record that it has set aside. An override that ends before that must name the relay with `--lost`. An ordinary start does not wait for such records, since a trader's payload in a torn tail can pass for one.

## Test

`SilentRelayTest.anOverrideGivesUpRecordsBehindDamageOnlyIfTheirRelayIsNamed`.

## Cost

A relay reads `stream-damaged/` at each start.
