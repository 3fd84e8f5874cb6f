# KN7: One key displaced the memory of others' auths

Status: fixed.

Found by: a second look at the known issues, at 908eb3d2.

## How it showed

After one key had sent 101,000 `auth` messages, a copy of another account's `auth` worked from a second address.

## Cause

The server kept the newest 100,000, whoever had sent them.

## Fix

None is forgotten before it has expired. A key that has sent 1,024 different ones within a minute is refused instead.

## Test

`UsedAuthsTest`.

## Cost

None.
