# 530: A signed request acts once

## Problem

Each web server remembered the signatures that it had answered. Within its window, a second server or a restarted one carried out a copy of an amendment, a cancel or a rejected order.
So did the first, while the original was still on its way. Only the sequence is shared by all servers, so it must remember.

## Options

| Option | Result |
|---|---|
| A server that takes a key's session refuses whatever was signed before that | No change in the core. But two servers that take turns at a key would refuse each other's fresh requests. Not built |
| One rising timestamp for each key | One word of state. But ccxt sends requests side by side, and they arrive in any order. Not built |
| Claim the signature, and then send the request | A second round trip for every order. It is used only for `cancel-all`, which is many requests, and whose claim runs beside its list |
| Two more fields in three requests | An `ExtendedOrder` would pass 128 bytes, and so cost every sender a third unit of its rate. Not built |
| **A request that carries another, as `FixRequest` does** | Chosen. No message changed, and front ends already admit and shed a request by its cargo |

## When to forget

Forgetting at the end of the window would rest on every web server's clock agreeing with venue time, and would need a refusal for when the table is full.
So the queue has a fixed length, and a session keeps the latest timestamp among its forgotten nonces, as IPsec's window against replays does. Nothing as old as that is admitted.
No clock is read, and a flood by others refuses only a request that its own key's later ones have overtaken by the whole queue.

A nonce is spent whatever the outcome, also when the order is shed or over its rate. Its sender has been told that it did not execute, so nobody else may make it.

## What went wrong

- The horizon was first a column of the table of logins, which has no room for one.
- `meridian replay --order` knew an order only by its record's template, so it refused those that came by FIX, and would have refused the web's. It now looks at the cargo.

## Left as it is

The `auth` of a WebSocket signs only its time of expiry, and ccxt can make the same one for two connections. It opens connections until then.
