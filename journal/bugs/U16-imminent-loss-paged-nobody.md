# U16: Imminent loss paged nobody, and the units did not wait for the clock

Status: fixed.

Found by: reading `deploy/` as a new operator would.

## How it showed

By reading. Alerts that output was about to be lost were tickets, and the shipped Prometheus file named no Alertmanager.

## Cause

`page` was defined as "trading has stopped", which left out losses. The units waited for `time-sync.target`, which most systems reach as soon as the time service has started.

## Fix

`DiskFillsSoon`, `ArchiveWaitsForRoom`, `NoSpareArchive`, `OutputAtRisk` and `HistoryAtRisk` page, through a shipped `alertmanager.yml`. Every node requires `meridian-clock.service`, which asks the kernel whether the clock is synchronised.

## Test

`deploy/prometheus/alerts.test.yml` and `AlertRulesTest`. The new unit has not been run under systemd.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

A machine that boots without a time server starts no node.
