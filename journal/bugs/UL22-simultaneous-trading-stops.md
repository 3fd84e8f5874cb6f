# UL22: Simultaneous `trading-stop` requests

Status: fixed.

Found by: reading `TradingStop` for release 0.6.0. It was then shown as [WE3](WE3-two-trading-stops-left-both-stop-losses.md), whose page has the cause, the fix, its cost and the test.
