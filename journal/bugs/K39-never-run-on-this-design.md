# K39: Much has never been run on this design

Status: open.

Found by: the reviewer who checked what the project's own documents admit, at c2afe8e.

## What has been run since

Power cuts of the file system, changes of members and rolls in both directions, below the peak: see [journal 192](../192-the-promises-checked-from-outside.md).

## Still open

There has been no run of over half an hour, none on separate machines and none under systemd, and the runbooks have not all been followed since the fixes. These are missing runs, so no test can fail for them.
