# UL48: A stranger filled the back office

Status: fixed.

Found by: a model's list of the bugs that were known but on no list. A script then showed it.

## How it showed

With 300 wrong passwords under way, 62 of the staff's 67 reads got 503.

## Cause

Each password was tried at the venue on one of the 256 threads that serve everybody.

## Fix

A password that the server knows goes straight to those threads. Others are tried on threads of their own, with limits for each address and session. Connections that have shown no password make way for each other.

## Cost

A stranger at the same address as staff, as behind one proxy, can still delay the first request of a session with 429.

## Test

`BackOfficeGuardsTest.strangersWhoGuessPasswordsTakeNoThreadFromStaff` and `silentConnectionsMakeWayForEachOther`.
