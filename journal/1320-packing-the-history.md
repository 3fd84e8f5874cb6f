# 1320: Packing the history

## Problem

Release 0.5.0 stored under 200,000 requests a second in PostgreSQL, at about 200 bytes each. The aim is 400,000 in half the bytes.

## Decision

An event as a row costs a header and two index entries, which are more than its values. So up to 64 events of one session and batch share a row, and a view unpacks them.
