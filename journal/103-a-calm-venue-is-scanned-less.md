# 103: A calm venue's margins are looked at once a second

**Problem.** An idle risk replica once used 5.6% of a processor, against a goal of 5 (028). What set it apart from the other replicas was looking at every
account's margin four times a second, which we would not slow.

**What a late liquidation costs** is what the marks move meanwhile. So the pace can follow the marks.

| Option | |
|---|---|
| Always once a second | Up to 750 ms later in a crash, when it matters (reasoned) |
| Skip a pass if nothing has been sequenced | Prices never stop, so none would be skipped (reasoned) |
| Visit only the holders of the instruments that moved | Needs an index of holders, which the core does not keep (reasoned) |
| **Once a second while calm** | Chosen (`PassSchedule`) |

Calm means that since the last pass no mark has moved by more than 0.05%, fewer than 5,000 records have come, and nobody is in distress. That is judged
four times a second, so after a real move a pass begins as soon as it did before. An account that slips under by a smaller move, by funding, or by a fill in a quiet market
is found up to 750 ms later than it was.

**Measured** with 20,000 accounts, a million orders, prices and one order a second. The two builds ran side by side on one machine, once, and we read the
kernel's run time for each thread over 16 s.

| % of a processor | Before | After |
|---|---|---|
| The two risk replicas' threads | 3.0, 2.9 | 2.3, 2.5 |
| Their whole processes, compilers included | 3.8, 3.7 | 3.1, 3.1 |
| Market data's threads, which did not change | 2.1, 2.3 | 2.1, 2.2 |

So **the 5.6% did not recur even before the change**, and we do not know why. What risk's thread uses beyond market data's fell from
about 0.75 points to 0.25. The benchmark's idle marks hardly move. With hundreds of lively perpetuals the venue would be calm less often, and cost what it did.
