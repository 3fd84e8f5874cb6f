# TW1: A slow third witness stalls the venue when a quick one is lost

Status: fixed.

Found by: [running `target.toml` on separate machines](../1420-the-targets-last-runs.md#2-the-target), with 0.5.0 and with 0.6.0.

## How it showed

In three runs of eight, a witness that survived the loss of the leader's zone was 1.1, 1.9 and 3.8 million records behind at that moment. The worst waits were 12.8, 6.6 and 18.7 s. In the other five they were 2.7 to 4.9 s.

## Cause

An outcome needs two witnesses, so admission follows the second fastest, and the slowest may fall behind without limit in an overload. Once a quick one is lost, nothing is released until the slow one has caught up. Each of the three had lost one to four processors to its host.

A model's script (LM7) held one witness to a ninth of its time under full load, and killed another. No order was answered for over 60 s.

## Fix

Admission waits for a witness that works and still loses ground ([journal 1680](../1680-admission-waits-for-the-spare-witness.md)). In that script the longest wait is now 0.8 s, on a busy machine.

## Test

`SlowWitnessTest`, and `SpareWitnessTest` for the choice among five.

## Cost

In an overload the venue goes at the pace of its slowest witness, down to a twentieth of its own. `WitnessSlowsTrading` pages after a minute of that. A replica's answer to a ping has one more field.

The venue still has no prompt spare while a witness is given up, and for some seconds after one has suddenly become several times slower.
