# K39: Much has never been run on this design

Status: open.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## What has been run since

Power cuts of the file system, changes of members and rolls in both directions, below the peak: see [journal 192](../192-the-promises-checked-from-outside.md).

At e0f8ffac a model followed the runbooks for a full disk, undelivered output, overload, capacity, a negative fund, adding a front end, an upgrade and the way back, and a lost quorum. Only the first did not do what it says (R28, R30).

At 2ed4b923 and 086b4ff5 two more followed the others, once each. One step lost a standby's reports (F21) and has been mended. They did not provoke every row of the tables for relays and front ends, nor restore a backup that was older than the stream.

[An hour with faults](../203-an-hour-with-faults.md) ran at 20,000 requests a second.

[Another hour](../652-an-hour-with-the-default-retention.md) had the default retention, and its live heaps levelled off. It failed on time, since builds shared its processors.

[A third hour](../1420-the-targets-last-runs.md#1-the-hour), on a machine of its own, passed. That machine ran no systemd.

The target and `upgrade.toml` have run [on separate machines](../580-the-target-again.md).

## Still open

There has been no run under load with systemd, and no run as long as the retention period. One stall of 25 s in the second hour is not explained. These are missing runs, so no test can fail for them.
