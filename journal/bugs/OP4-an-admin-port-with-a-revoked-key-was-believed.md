# OP4: An admin port with a revoked key was believed

Status: fixed.

Found by: the second outside test of the operator's tools, and a reading of the fix of [AC2](AC2-passwords-went-to-a-revoked-key.md).

## How it showed

Commands and nodes took the status of an admin port whose key was revoked, and its word that an action was done.

## Cause

`AdminClient` checked only the authority, so that `meridian status` could show such a node. But commands also decide by what they read there.

## Fix

It holds the server's key against the list before it sends its request. `meridian status` shows the node as `unknown`, and says that keys were refused.

## Test

`TlsTest.norToAnAdminPort`, which failed before.

## Cost

A node cannot be asked or told anything between its key's revocation and its renewal. Every command for a cluster with keys needs the list of revoked keys.

AC2's reproduction waits for the status of the revoked node, and so no longer sets its scene. When it waits only for the other nodes, it finds that no password is sent.
