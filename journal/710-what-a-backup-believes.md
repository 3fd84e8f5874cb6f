# 710: What a backup believes

## The problem

Five bugs let a backup report success that a restore did not bear out: [BK1](bugs/BK1-a-backup-had-a-hole-after-a-remount.md), [BK4](bugs/BK4-a-backup-succeeded-without-confirmed-records.md), [BK5](bugs/BK5-the-old-sites-backup-ruined-the-place.md), [BK6](bugs/BK6-a-backup-copied-the-abandoned-site.md) and [BK13](bugs/BK13-a-backup-stored-an-abandoned-snapshot.md).
It believed any relay about the venue, and its own memory about the place. The options below were weighed by reasoning, and only the chosen ones were built.

## How far the venue has come

| Ask | Verdict |
|---|---|
| Only relays that call themselves current | A relay is current while it hears a majority, however far behind it is, and both sites' relays are current after a promotion |
| The venue, with a request of the backup's own | It would need a session and a password, and would write to the stream |
| A majority of the voters, on the port that relays use | Chosen. Whatever a client has heard of, a majority has served. No node or link had to change |

The roll call opens new links each time. On a lasting link, a status that had waited through a pause of the process would pass for news.

## Two writers

| Option | Verdict |
|---|---|
| A lock or a lease | A frozen writer wakes after its check, and a frozen holder would keep the promoted site out |
| A conditional write of the manifest | Not every S3-compatible store has one, and a directory has none |
| A generation in every name | It is a new format, and mends no place that is ruined already |
| Check before each write, and let the reader settle forks | Chosen. The check leaves a stale writer one part at most, and the reader does not depend on it |

History forks only where a timeline begins, so of two blocks that follow the same one, at least one begins a timeline, and that one has replaced the other. If both do, a promotion wins, and otherwise the later.
