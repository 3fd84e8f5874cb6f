# D3, D12: Archiving a segment could overwrite the archive's first file, and halted the node if the archive had been moved

Status: fixed.

Found by: a model's review of sequencers, the stream and disks, at c2afe8e.

## How it showed
A relay that was started without its `stream/` moved an empty segment over the archived one that held Genesis. Moving `stream-archive/`
away, as the runbook says, halted every sequencer and relay at the next retention.

## Cause
`SegmentWriter` moved each segment that it was done with straight into the archive, replacing any file of that name, and treated a
failure of that move as a failure of the log.

## Fix
`StreamArchive` takes a segment in two steps. The first is a rename into `stream/unarchived/`, on the log's own disk. The second runs outside the
log's lock, makes the archive's directory if need be, and is tried again every 5 s if it fails. Across file systems it copies and forces before it
deletes. An empty segment is not archived. A name that is taken goes to the newer file only if that begins with every byte of the older. Otherwise both
are kept. The runbook now says to rename the directory before moving it, since `mv` across disks can lose a file that arrives meanwhile.

## Test
`StreamArchiveTest`. Five of its six cases failed before; the other guards the one replacement that is allowed. Both reproductions say "gone".

## Cost
One more rename and two fsyncs of a directory for each archived segment, in the background. A new alert, `StreamNotArchived`.
