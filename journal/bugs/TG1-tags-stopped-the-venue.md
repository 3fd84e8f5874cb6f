# TG1: Tags stopped the venue after a few minutes

Status: fixed within the documented sizing, once cluster version 6 is final, and open beyond it.

Found by: a test of each interface at scale, at 908eb3d2.

## How it showed

At 40,000 FIX requests a second, with almost empty books, every new order got `VenueFull` after 208 s. `status` said nothing of tags.

## Cause

An ended tag kept its row of 160 bytes for five minutes, and a new order was refused when no place was free. The most tags that there had ever been also counted in the footprint for good.

## Fix

Ended tags take 55 bytes on pages, in room that nothing else wants, and those over five minutes old give way. A gauge, `status` and an alert warn before the places run out. [Journal 860](../860-tags-on-pages.md) has the options and the measurements.

## An attempt on disk

To lift the limit without a larger heap, the entries were put in a mapped file. The core then carried only 165,000 to 215,000 tagged orders a second, and everybody would have waited for the busiest accounts' reads. It was not kept ([journal 1461](../1461-tags-in-mapped-files.md)).

## Test

`TagMemoryTest`, `HashIndexTest`, `TagMemoryNoteTest`, and the alert's case in `alerts.test.yml`.

## Cost

A heap that is too small still has the busiest accounts refused, though only beyond 2.7 times the load. For a while it shortened the memory instead, which [broke promise 118](../1200-five-minutes-whatever-the-load.md). Snapshots grow, because a venue that uses tags in the end fills their room.
