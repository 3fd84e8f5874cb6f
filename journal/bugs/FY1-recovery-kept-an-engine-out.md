# FY1: A firm's recovery connections kept its engine out

Status: fixed.

Found by: the outside test of drop copy, as a lead.

## How it showed

A session had eight recovery connections at a front end. Its engine, which had no connection there yet, got `this session has 8 connections here already`. A failover can lead to that.

## Cause

The engine was exempt from the limit only if it replaced a connection at the same front end.

## Fix

A clearing firm's engine is also exempt when it has none there. A session can so hold nine places, or ten while its engine replaces a connection.

## Test

`LateLogonTest.recoveryConnectionsDoNotKeepTheirSessionsEngineOut`. `DropCopyTest.oneFirmCannotTakeAllTheConnections` demanded the engine's refusal, and now demands that of a ninth recovery connection.
