# 731: Telling a web key of a loss

## Problem

[560](560-web-ids-name-their-timeline.md) failed one request of each key, for seven days. ccxt's paging swallowed that error ([WB11](bugs/WB11-paging-swallowed-the-notice.md)), and after a restore of an old backup the days had passed already ([BK7](bugs/BK7-keys-were-not-told-of-an-old-restore.md)).
The rule for every protocol is that a session's first attempt to trade after a loss is refused, and that no read or date uses that up.

## When has a program heard?

| Option | Result |
|---|---|
| When it names the timeline | Exact, but no unchanged program could trade again. Not built |
| When it reads after a refused order | A program that only sends orders would be shut out. Not built |
| After one refused order | Orders that were already on their way would pass, and so would the resend of one whose refusal was lost. Not built |
| When it sends a new order that was signed after the refusal | Chosen. Both times are by the client's clock |

A copy of a refused order is refused again, until the key reads its fills. That ends after five refusals, since the manual lets a program resend until it has a definite answer.
A program whose refusal is lost, and which then sends another order without resending the first, is still not told. HTTP cannot show that an answer was heard.

## When may a new server keep quiet?

A server forgets whom it has told when it restarts.

| Option | Result |
|---|---|
| A flag in the core | The server logs in for cancels too, so a login could not clear it, and it needs a cluster version. Not built |
| The session's request number has moved since the loss | A cancel moves it too. Not built |
| The history has an order of the key's since the loss | Chosen, from seven days on. Without the history, the key is told again |

A key that never trades is therefore told once by each new server process, until it is replaced.
