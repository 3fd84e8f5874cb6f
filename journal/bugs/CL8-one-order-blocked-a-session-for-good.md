# CL8: One order blocked a FIX session for good

Status: fixed.

Found by: the outside test of FIX, at 24bad843.

## How it showed

An order had the byte 1 in its EncodedText. The venue asked for it every 2 s, and the cancels behind it waited. An order of over 4,096 bytes ended the connection, and was asked for after every Logon.

## Cause

The reader ignored the lengths of data fields. It also treated a message that could never be read like one that was damaged on its way, so its number was never counted.

## Fix

Data fields are read by their lengths, so nothing within one is taken for a field. A message that is too long is rejected by its header, and the rest is passed over. One with a right checksum and a malformed field is asked for once, and rejected if its copy is no better.

## Test

Three cases in `FixSessionRulesTest`, from `dataMayHoldAnyBytes` on, which failed before.

## Cost

One comparison for each field that is read. A data field whose length is wrong now has its message rejected.
