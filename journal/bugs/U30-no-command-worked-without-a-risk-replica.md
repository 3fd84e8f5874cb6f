# U30: With no risk replica, a trader could not close from the command line

Status: fixed.

Found by: the outsider, in [the check of 0.3.0](../300-the-check-of-release-0-3-0.md).

## How it showed

With every risk replica stopped, perpetuals take only closing orders. `meridian order`, `withdraw`, `account` and `halt SYMBOL` then failed after 10 s, with "no front end answered".

## Cause

A command needs a listing's ID and decimals, and a trader needs to see the position. Both are queries, and only risk replicas answered those, although every replica has the same state.

## Fix

Market data replicas answer queries too, on the port for market data, and commands use the ports of both kinds. The answering moved from the risk role to `replica.serve.Queries`, and a client's waiting to `ClientQueries`.

| Option | Why not |
|---|---|
| Keep the last listing in a file | A trader's first command would still fail, and nobody could see a position |
| Let the front end for queries fall back on gateway replicas | Its key would open the port that tells of every login. It would also need a way back, and a second meaning for `served_by` |
| A port for queries on every witness | Cluster files have left no room for one more port |

## Test

`NoRiskCommandsTest` failed before.

## Cost

A market data replica may be a witness. Traders' queries there share the twentieth of its time that reading books already had, so they can delay a snapshot of a book, but no order. Operators' queries have another twentieth.
