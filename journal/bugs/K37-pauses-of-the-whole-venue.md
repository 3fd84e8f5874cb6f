# K37: Several things pause the whole venue, and sessions never return to a restarted front end

Status: partly fixed.

## How it showed

The documents admitted pauses for a withdrawal (160 ms), for `discard` (300 ms) and for a replica's collections (250 ms), and that sessions stay where they have moved to.

## Fix

The withdrawal is [M9](M9-each-withdrawal-visited-every-account.md), which is fixed. Two replicas no longer collect at the same moment (P13). Nothing else has been tried.

## Still open

A disk mounted with `discard` can pause the venue for 300 ms, and sessions stay unevenly spread after a front end has restarted. Neither breaks the 2 s by itself, and neither has a test yet.
