# LB6: A trader's command logged a running program out

Status: fixed.

Found by: the outside test of the client libraries.

## How it showed

`meridian protect` on a program's session ended its connection, and cancel-on-disconnect cancelled its orders.

## Cause

The guard of [U19](U19-a-command-logged-a-program-out.md) was only in the operators' commands, and rested on a query that only operators could make.

## Fix

Any session may send a `SessionQuery` about itself, and traders' commands use the same guard and have `--take-over`. That also protects a price feed's session from `--as`.

`meridian order` logs in a second time to learn its order's fate. If that or its wait fails, it now says that the fate is unknown and exits with 0, since the order was accepted. Before, it could exit with 1, or print a fate from half of the responses. That part has no test.

## Test

`VenueCommandsTest.norDoesATradersCommand` and `RiskTest.aTraderMayAskWhetherHerOwnSessionIsInUseAndAboutNoOther`. Both failed without the fix.

## Cost

One query for each login of a command. As in U19, the command goes ahead if no answer comes in 2 s, so that a cancel never depends on queries. It also does so while the replicas still run 0.4.0.
