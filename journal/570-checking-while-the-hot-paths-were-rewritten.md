# 570: Checking the promises while the hot paths were rewritten

## The problem

The core's memory, the links, logins and the reading of history were all rewritten for speed. [The last check](471-checking-cluster-version-4-from-outside.md) had also left features of version 4 unseen from outside.
[Journal 572](572-runs-of-the-closing-check.md) has every run.

## What was added

| Gap | What checks it now |
|---|---|
| Staff roles, fee tiers, sub-accounts and the band of four ticks | The annex predicts each permission, fee, balance and edge. Five more plants show that it bites |
| A feature that never comes up passes | `never-tried` fails such a run |
| FIX orders around a Logout ([F30](bugs/F30-orders-were-lost-during-a-logout.md)) | `fix-orders`, with 750 requests a second. One run also had five shed FIX orders, each answered `Overloaded` |
| Web clients after a promotion, and replays | Each key must be told at each server, no ID may name two things, and settled requests are replayed through the faults |
| Another account by the web API | `web_guards` borrows the victim's IDs, cursors and session number, also from its own sub-account. None got in, and reading the code showed no way in |
| Tags, FIX and staff in the search for theft | Seeds from 240,000. No defect has been planted to show that these steps bite |
| The check was a list in somebody's head | `testing/closing-check` |

## What it found

Reading the journals for wrong answers gave four, which have all been mended: [an auction with two prices](500-a-frozen-book.md), [replays at a second web server](530-a-signed-request-acts-once.md),
[web IDs after a loss](560-web-ids-name-their-timeline.md), and a fill without its `orderLinkId`. The first had been written up as a limit, although it broke promise 124.

No run showed a wrong answer or a loss. Many showed late answers, mostly on processors that other work had filled.

## The check's own mistakes

Five findings looked like wrong answers and were the check's. Each was settled by rules.md, and not by the product's code.

- A move between two accounts is one row of `meridian lost`, and the judge wanted two.
- Busy FIX engines bought up the annex's one large offer, after which a quantity no longer named its order.
- The model lacked the figures of a `RateLimit`. So no schedule with rate limits had ever run on version 4, not even `self-test`. Its allowance for sweeps had been out of date since before 0.3.0.
- The model let the core end a login with an old password only in a cluster with keys. Since b882ef6c that holds in all.
- The search for theft took a cancel by an order's earlier tag for meddling.

One more was within the promise: on starved processors a tagged order was repeated after 242 s, when its tag had been forgotten. The judge was left as it is.

## Changed tests

The outsider's changes from 7966e9ff to 0e6e243c weakened no existing check. From there to dd5c5995, the hunks that remove or alter a line of a test were read, long ones only in part.
Those that claim less follow a change of design: tags last two minutes and not five, and 16 entries may be in flight and not four. The benchmark also excuses a replica's lag while its machine's only relay is rolled.

The check's own changes were read by somebody else, but for the last two: earlier tags in the search for theft, and how the annex's client ends. Three of them claim less than before.

- The outsider's readers leave a front end that has not accepted their connection in 250 ms, as the manual now advises. That came after a failed run. The limit is the same, but a pass no longer speaks for a stock engine that waits longer.
- An auction's fills are judged for expiry as of its close, so an order that expires while the closing count is on its way to it is not judged.
- Without keys too, the first login after a change of password may be ended whichever password it had, since the model cannot tell.

The closing check first gave the outsider 8 processors, and now gives it 16, since its manual asks for 12. The runs that were late on 8 are listed.
