# 093: Of a gateway that runs twice, the earlier start stands down

**Problem.** The sequence keeps one incarnation for each node. Twins overwrote each other's every second, and each time every
gateway logged out the other's sessions (015).

| Option | Verdict (reasoned) |
|---|---|
| Order incarnations by the clock | Two starts in one tick would share a submitter ID, which deduplication relies on |
| The earlier start exits | Its supervisor restarts it as the later, for ever |
| Log out at once when the incarnation changes | What we had. One stray announcement from a machine that wakes costs every session |
| **Judge each start by its own silence, and let the earlier fall silent** | Chosen. It changes neither rules nor schema |

A process sees its predecessors in the sequence before its own first announcement. After three announcements by anybody else, a
gateway closes its role and stops announcing, until the twin has been silent for 4 to 8 s (`TwinWatch`). Meanwhile twins do each other no
harm, except that a starting gateway still ends its predecessors' sessions, once.

On real processes under load, the earlier gateway sent its 3,484 clients away, and served again after the later was stopped.

**Limits.** An old machine that reboots is the later start, so the wanted gateway stands down, and the venue has one fewer until
an operator acts on the alert. An outage looks like the twin's silence, so in that run the earlier start served for 2 s before it stood down again.
