# 730: The web API's parameters and outcomes

## Parameters

Orders had lists of allowed fields, and reads had none. A field could be on a list and still be ignored for some orders ([WB14](bugs/WB14-dollars-bought-coins.md), [WB12](bugs/WB12-fills-passed-for-liquidations.md)).

| Option | Result |
|---|---|
| A list for each path and kind of order | It can drift from the code again. Not built |
| `Query` notes which values have been read, and refuses the rest | Chosen. It deleted the lists, and a forgotten parameter is now an error |

ccxt 4.5.92 sends some parameters unasked. These are taken, but only with a value that changes nothing:

| Parameter | Why |
|---|---|
| `execType` `Trade` | Filtering by it would hide liquidations from `fetchMyTrades` |
| `settleCoin` `USDT` | It is ccxt's way to ask for all perpetuals |
| `triggerBy` `LastPrice` in an amendment | ccxt sends it for any stop, so it cannot mean a change |
| `accountType` `UNIFIED`, and the `limit` of positions and instruments | There is one kind of account, and those lists have no pages |
| `orderFilter`, `trigger` and `stop` beside an order's name | Bybit needs them to find a stop |

An `orderLinkId` beside an `orderId` is not compared with it, as at Bybit. Refusing that would refuse cancels that work today.

Two of the project's own checks sent parameters that their paths never took, such as `category` to the ledger. Other programs may do so too, and now get 10001 with the parameter's name.

## Outcomes

A review doubted that `KeySession` gives each request its own outcome, since it goes by one flag and the head of a queue. Reading found no slip. It also compares the request's number, the flag falls at every `LoggedIn`, and the `Session` beneath it fails at any outcome that is not its oldest request's.

`serversThatTakeTurnsGiveEachOrderItsOwnOutcome` has two servers displace each other over 800 orders that have neither a tag nor a signature, and holds each answer against the open orders. It passes with that code unchanged. It kills no node, which `failover.test.js` does for tagged orders.
