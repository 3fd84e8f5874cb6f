# UP5: The roll back failed, and blamed the snapshots, if the history was down during `rollback`

Status: fixed.

Found by: the outside test of upgrades, at 24bad843.

## How it showed

`upgrade --to previous` started the history on the older build, although its database still needed the newer rules. After two minutes it said that no replica had a snapshot.

## Cause

The roll waited only for history nodes that were ready. The node took a snapshot with unknown rules for none.

## Fix

Before a roll to a build with older rules or an older cluster version, `upgrade` starts the history on the build that it has, and lets it catch up.
`deploy/roll` still does not wait for the history, but the node now says that it may lack the rules, and what to do.

## Test

`HistoryRollbackTest`.

## Cost

A roll back stops at its start if the history cannot become ready.
