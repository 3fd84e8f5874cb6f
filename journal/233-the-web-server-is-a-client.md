# 233: The web server is a client of the venue

## Problem

No existing trading program could read the venue. Most speak JSON through ccxt, so the aim was the public part of an API that ccxt already knows.

## Options

| Option | Result |
|---|---|
| A role of the front ends, fed by replicas | It saves one hop, beside 20 ms of gathering. But a process that answers strangers without a password would hold a node's key. Not built |
| A program that logs in like any subscriber | Chosen. The client library already moves between front ends without a gap, and refuses lost history |

Trades, candles and funding come from the history's database through a user that can see no account, so a restarted server has them at once. Vert.x was taken for HTTP because it runs on the Netty that the project already ships.

## What went wrong

- **One thread was too few.** With 3,000 subscribers to two busy topics, a trade took 117 ms at the median to arrive, and a request for a book 48 ms, against 17 and 2 ms with 100. That was on 8 shared processors with the clients beside it (`testing/ccxt/audience.js` of release 0.3.0). Connections are now dealt to four threads.
- **An address was charged for the time that its requests took.** On a busy machine a cold server's first answers were so slow that ccxt's `loadMarkets` used up the whole allowance, and `WebTest` failed. A client must not pay for the server's stalls, so it is now charged for the bytes.
- **ccxt shows a `settleCoin` of `USD` as USDC**, which would name a perpetual `BTC/USD:USDC`. It capitalises coins only after that test, so the server writes `usd`.
- **ccxt splits a topic at full stops**, which a symbol may contain. They become underscores, which it may not.

## Not done

Orders, accounts and their streams. They need API keys, and a client's own tags on orders, which the core does not have.
