# 942: What the console's banner knows

**Problem.** The banner counted ready nodes, which says little about orders ([CN1](bugs/CN1-the-console-misjudged-the-venue.md)). It needs the state of the books, also when some replicas are dead.

| Option | Verdict |
|---|---|
| The risk replicas' gauges | They name no book, and vanish in the very case of CN2 |
| The page asks `/view/instruments` | With keys that needs an operator's certificate, and through a tunnel it needs a market data replica |
| The gateway replicas report it | They run whenever the venue trades, but it would add work beside the order path |
| **The risk and the market data replicas report it in their status** | Chosen. It is one look at the core each second. If none is ready, the banner is amber and says so |

**Whether one more failure stops trading** is worked out in the page, by leaving out each node in turn. `StopSafety` was not used, because it asks more: it also refuses to stop the last snapshotter, or a node that sessions would crowd others for.

**A restarted replica's trades.** Filling its list from the archive would mean a search backwards through each book's feed, on the thread that supplies the front ends. The page instead asks the other replicas while the list is short, and prefers the one that knows most.
