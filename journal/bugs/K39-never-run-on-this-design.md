# K39: Much has never been run on this design

Status: open.

Found by: the reviewer who checked what the project's own documents admit, at c2afe8e.

## What has been run since

Power cuts of the file system, changes of members and rolls in both directions, below the peak: see [journal 192](../192-the-promises-checked-from-outside.md).

At e0f8ffac a tester followed the runbooks for a full disk, undelivered output, overload, capacity, a negative fund, adding a front end, an upgrade and the way back, and a lost quorum. Only the first did not do what it says (R28, R30).

## Still open

There has been no run of over half an hour, none on separate machines and none under systemd, and the runbooks have not all been followed since the fixes. These are missing runs, so no test can fail for them.
