# BO9: Slow callers of `--metrics` stopped the web server

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

1,500 connections that each sent one byte to the port for metrics used up the web server's files.

## Cause

The JDK's server gave each a thread, with no limit and no timeout.

## Fix

The page is served by a `RequestPort`, as a node's admin port is: one thread, 128 places, and 5 s for each. That also mends `backup --metrics`.

## Cost

Each scrape makes a new connection.

## Test

`MetricsPageTest`.
