# Judging a replica's files by timeline

## The problem

At its start a replica held the digest in each file's stamp against the stream, and read a stream file from its beginning for each. A snapshotter read 144 GB to judge 106 MB
([T1](bugs/T1-a-restart-grew-with-uptime.md)). [Four days of output](225-keeping-output-for-a-stated-time.md) would have made that hours.

## Options

| Option | Verdict |
|---|---|
| Judge the chunks in one pass over the stream | It still reads the whole stream, which is terabytes |
| Judge only the newest chunk, and let it vouch for the rest | A chunk of this history can lie above one of another, after a copy from a peer. The old code had three special cases to prevent that |
| Stamp each file with its timeline | Chosen. A timeline and a number name one record of one cluster for ever, so the table of timelines decides, and no stream file is read |

A chunk's name has its timeline, so a start lists the directory and opens nothing. That listing still grows with the archive, but not with its bytes.

The table also judges files that are older than the stream or beyond its end. So `Lineage`, which guessed from the 256 longest outages, is deleted, as are `StreamContact`, `LocalRelay.judge` and three of the five verdicts.

## What nearly went wrong

- The table can change after the start, since every cold start begins a timeline. The check is therefore repeated at each change, and a core that rests on a file which had to go is rebuilt.
- An archive used to retire a chunk that another covered as soon as it was opened. If the covering one was foreign, the venue's own was lost. That now waits for the check.
- A replica with an empty disk has nothing to check, and at first loaded a peer's snapshot before it knew the table. It now waits.

## Limit

Files from before the first timeline, which only a migration makes, have no timeline to tell them from another migrated cluster's. The cluster's ID in the directory guards those, and for a snapshot its digest does too.
