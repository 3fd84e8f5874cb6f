# 1243: Two stops for one part of a position

[Journal 1131](1131-leads-after-the-new-consensus.md) noted that a take-profit and a stop-loss for a part of a position were not a pair. That was a bug, [PS1](bugs/PS1-a-part-was-closed-twice.md). The options were weighed on paper.

| Option | Verdict |
|---|---|
| The release of a stop cancels the other stops of its parent | Two take-profits for a half each would cancel the stop-loss. A position's stops have no parent |
| The web server sends one stop, waits for its ID, and pairs the second with it | An order and its stops must be sent in a row |
| **`pairedWith` -1 names the request before** | Chosen. It uses the pairs that exist, and the sender needs no ID |

A requested cancel takes an order's partner with it. So taking the take-profit away would have left the position without its stop-loss, and nothing would have said so. An attached stop therefore outlives its partner's cancel. Attached stops are new in version 6, so no stored record changes.

The model first took the request's own field for its ID, and then read "the request before the first" as no pair at all. The differential test found both.
