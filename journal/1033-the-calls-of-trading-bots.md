# 1033: The calls of trading bots

**Problem.** Freqtrade and Hummingbot depend on 14 calls that the web API lacked or refused. These were the choices that were not obvious.

| Call | Chosen | Rejected |
|---|---|---|
| Batches | Each request gets a signature that is derived from the batch's, and then goes the way of a single one. So replays and tags need no new rule | A batch in the sequence, which would be a second way to do everything |
| The stream of candles | The history is asked after a trade, for the newest minutes only. It then agrees with the candles that can be fetched | Folding live trades. The feed does not tell deleveraging from an iceberg's hidden part, and only the second belongs in a candle |
| Candles of the mark | A table of their own, by the minute | The index prices in `fundings`, which would give candles with no high or low |
| Closed profit | Positions are worked out backwards from the venue's, as the ledger's balances are | Taking fills with proceeds for closes, which misses those that break even and overstates one that changes sides |
| The cancel timer | The venue's own, which must be renewed. That is what ccxt documents | Bybit's, which watches a WebSocket, and would die with the web server |
| Headers with the rate limit | Only on a GET | A server does not know what is left of a key's rate at the venue, and its own figure would mislead |

**Times.** These are medians of 11 calls by bybit-api 4.7.7, on a fresh example venue and a busy machine. A plain order took 12 ms, one with two stops 14 ms, a batch of 20 took 26 ms, and a choice of leverage 15 ms. Closed profit and funding took 1 s, since they wait for the history to reach the venue's positions. Large accounts were not timed.

`mark_candles` has no trigger that guards it. With one, `pg_restore --clean` of an older dump could not drop the trigger's function.

**Not done.** Hummingbot signs a WebSocket `auth` for 10,000 s. Taking that would let a copied one open connections for hours, so it is still refused. Neither bot was run.
