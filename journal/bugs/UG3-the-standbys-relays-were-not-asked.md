# UG3: `override` and `put-back` did not ask the standby's relays

Status: fixed.

Found by: the outside test of the operator's tools.

## How it showed

Two sequencers and the main site's relays lost their disks, and only the standby had the last deposit. `override` advised a `put-back`, which was refused. With the standby's sequencers down, `override` gave the deposit up without a word.

## Cause

A sequencer asked only its own site's relays. It heard of the others only through the standby's sequencers.

## Fix

It asks the relays of both sites, and can fetch the stream from either. Both commands need each relay to answer, or to be named with `--lost`.
A start that needs no operator heeds the other site's relays if they have answered, but does not wait for them, since the venue must not depend on its standby. A relay of a site that a promotion has replaced counts as given up.

## Test

`StandbysRelaysTest`.

## Cost

A put-back from the other site takes 3 s longer, because its own site is tried first.
