# KC3: Moving many stops on a WebSocket got half of them, and a cancel behind them, refused

Status: fixed.

Found by: the outside test of the web API's second mends.

## How it showed

Of 150 amendments that repeated their `triggerBy`, 51 to 83 were not carried out, and nor was a cancel that followed.

## Cause

The mend of BW3 made a round trip and a query for each, one after another.

## Fix

Each request's checks now begin when it arrives, and only its sending waits its turn. Look-ups that wait together share one read, so a cancel waits a second at most.

## Test

`OrderLookUpsTest` checks the sharing, and fails without it. The burst itself depends on speed, and was run only on real processes.

## Cost

More than eight look-ups at once list all of the account's orders. With very many orders that can take over a second, and those amendments are then refused.
