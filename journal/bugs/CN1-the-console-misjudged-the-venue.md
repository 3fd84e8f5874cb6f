# CN1 to CN9: The console misjudged the venue, and showed what it did not know

Status: fixed.

Found by: a model's test in Chromium, with faults on a local cluster.

## How it showed, and the fix

| | It showed | Cause | Now |
|---|---|---|---|
| CN1 | A green "Trading" with no prices, or every book halted | The banner counted only ready nodes | Replicas report the books, and the banner names them ([942](../942-what-the-banner-knows.md)) |
| CN2 | "Not trading" without risk replicas, while spot orders filled | A front end is not ready while its port for queries is not | It follows `takes_orders` and `risk_current` |
| CN3 | One book's prices under another's name | Old rows were only greyed | They are removed |
| CN4 | The same line for a refused action as for a success | Only the request was an event | An action that fails adds `action_error`, and a disabled session has its own event |
| CN5 | Green for 6 s after all nodes died, and traffic through the gap | Only a timer noticed | A survey that fails makes everything unknown, and breaks the charts' lines |
| CN6 | No trades after a replica's restart | A replica remembers only those since its start | The page prefers the replica that knows most |
| CN7 | States and prices off the screen | Fixed widths, and no wrapping | Rows wrap, and the book has the width that it needs |
| CN8 | The same banner whichever node died | It only counted | It names them, and those that cannot be spared |
| CN9 | The only printed address was dead | | `up` prints three, and the page lists the rest |

The timeline also says when a node or a price quorum is back, and keeps a selection. The form for sessions explains its refusals, and a perpetual's book has its mark and open interest.

## Test

`ConsoleFaultsTest`, which also sends the orders that the banner speaks of. `ConsoleTest` now runs the price feeds, since it expects a green banner.

## Cost

Risk and market data replicas look at the books once more each second. If every market data replica has restarted, or through a tunnel, the list of trades can still be short.
