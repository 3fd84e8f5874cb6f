# AC2: Nodes and commands sent passwords to a front end's revoked key

Status: fixed.

Found by: the outside test of access.

## How it showed

A listener with a front end's revoked key, at that front end's address, got the new passwords of FIX traders from a `clearing` front end, and the operators' from the console and the command line.

## Cause

Only links between nodes were held against the list of revoked keys. A link to a clients' port was not, and the venue's own clients never read the list.

## Fix

Whoever dials holds the server's key against the list before it sends anything, and again when the list changes. Commands, the console and the web server follow the file as nodes do (`ToolKeys`).

Admin ports were left out at first, which was [OP4](OP4-an-admin-port-with-a-revoked-key-was-believed.md).

## Test

`TlsTest.neitherANodeNorAToolTalksToAClientsPortThatShowsARevokedKey`, which failed without the fix.

## Cost

A web server now needs `keys/authorities/revoked` beside `nodes.pem`, since a missing list must not let anybody in. Each of those clients' networks reads the file twice a second.
