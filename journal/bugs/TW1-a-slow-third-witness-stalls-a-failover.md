# TW1: A slow third witness stalls the venue when a quick one is lost

Status: open.

Found by: [running `target.toml` on separate machines](../1420-the-targets-last-runs.md#2-the-target), with 0.5.0 and with 0.6.0.

## How it showed

In three runs of eight, a witness that survived the loss of the leader's zone was 1.1, 1.9 and 3.8 million records behind at that moment. The worst waits were 12.8, 6.6 and 18.7 s. In the other five they were 2.7 to 4.9 s.

## Cause

An outcome needs two witnesses, so admission follows the second fastest, and the slowest may fall behind without limit in an overload. Once a quick one is lost, nothing is released until the slow one has caught up. Each of the three had lost one to four processors to its host.

## What would mend it

Admission could wait for the slowest witness that is still moving, at the price of shedding more whenever one machine is slow. That has not been built, and there is no test.
