# TA1: The lead stayed at a site that could not trade

Status: fixed, before any release had it.

Found by: the outside test of the arbiter.

## How it showed

The standby's relays were down, and the trading site was cut off for five seconds. The lead went to the standby and stayed there, so no order had an outcome although the first site was whole again.

## Cause

A site counted as able if most of its sequencers answered. And its replicas, which knew of no later record, took themselves for level with the stream and could ask to be the witnesses.

## Fix

A replica tells its site's sequencers whether it has applied a record in the last second, and asks for the witnesses only when it just has. A leader hands over when its site has for some seconds lacked a desk, a gateway replica or two matching replicas, and the other site has them.

## Test

`ArbiterTest.theLeadLeavesASiteThatHasItsSequencersButCannotTrade`, and `VenueSiteTest`.
