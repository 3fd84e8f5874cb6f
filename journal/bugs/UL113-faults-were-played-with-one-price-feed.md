# UL113: Faults were played with one price feed

Status: partly fixed.

Found by: a model's review of the checks that release 0.6.0 had loosened or lost.

## How it showed

All but two schedules listed perpetuals with one feed, which needs front ends under `--fault-injection`. No real venue may have either.

## Cause

One feed's marks can be predicted exactly, so that was the default, and the annex copied it.

## Fix

The annex's perpetuals have three feeds. So has the main load in the annex's schedules, `audit`, `seeded` and `wild`, where one of the three keeps going wrong. With three feeds, front ends run without `--fault-injection`, so the venue itself would refuse a listing with fewer.

## Test

`self-test-2` plants a mark that no feed gave, and one that overrules two sound feeds.

## Cost

Those schedules hold the main load's marks between the sound feeds, and no longer predict them exactly. The other schedules still do.

## Still open

`short`, the other schedules, the system tests and the benchmark still have one feed. Sequencers and replicas still run under `--fault-injection`, since acts corrupt and stall them.
