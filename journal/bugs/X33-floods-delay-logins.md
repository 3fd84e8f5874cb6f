# X33: Floods of connections delay logins

Status: open.

Found by: a reading of the manual.

## How it showed

A flood of connections or of TLS handshakes delays logins and peers by up to 2 s.

## Cause

Only its address identifies a stranger.

## Fix

There is none yet.
