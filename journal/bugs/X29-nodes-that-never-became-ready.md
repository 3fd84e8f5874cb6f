# X29: In a few starved runs, a node never became ready

Status: open.

Found by: the work that [journal 682](../682-the-closing-check-in-short.md) describes.

## How it showed

One chaos schedule never became ready, and another gave no final hash.

## Cause

It is not known.

## Fix

There is none yet, and no test that fails. Twelve more schedules, from seed 795001, ran on four shared processors, with waits of up to 17 s. Each became ready and ran to its end.
[SG4](SG4-a-sequencer-took-the-old-sites-checkpoint.md) and [KO1](KO1-an-unfinished-promotion-blocked-the-old-site.md) have the same symptom, but need a standby, which those schedules lack.
