# X34: Backups and nodes' directories hold quick hashes of traders' passwords

Status: open.

Found by: a reading of the manual.

## How it showed

Whoever steals one can guess at a weak password offline. Nodes of one user can also read each other's keys.

## Cause

Backups are not encrypted, and a trader's hash is made to be checked quickly.

## Fix

There is none yet.
