# U12: Positions kept opening while nobody was liquidating, and a dead price feed raised no alert

Status: fixed.

Found by: a trial of a8213a42 as a new user, and by reading.

## How it showed

With no current risk replica, traders could go on adding leverage. A feed could stop without any alert.

## Cause

The sequence held nothing from which the core could tell whether a risk replica was current, or which feeds should be speaking.

## Fix

Each risk replica sequences the time of the state that it has just looked at. After 6 s without a recent one, or without a quorum of a book's declared feeds, a perpetual takes only closing orders and an alert pages. See [journal 240](../240-declared-price-feeds.md).

## Test

`NoRiskReplicaTest`, `DeclaredFeedsTest.afterSixSecondsWithoutAQuorumOnlyClosingOrdersAreTaken`, `RiskTest.riskIsCurrentForAsLongAsOneReplicaGetsItsLooksCertified`, and the alerts' own tests.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

A venue with perpetuals cannot open positions without a risk replica.
