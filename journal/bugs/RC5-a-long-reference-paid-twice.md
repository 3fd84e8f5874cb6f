# RC5: A retyped reference of 129 characters paid twice

Status: fixed.

Found by: the outside test of the whole cluster under faults.

## How it showed

`meridian deposit` credited a long reference again when it was typed in capitals.

## Cause

The library sent a text that did not fit its field as a number, so the core could not compare it with earlier ones.

## Fix

The library and the commands refuse such a text. The message names its number, by which a transfer of an earlier release can be looked up.

The other limits of [U2](U2-a-padded-reference-paid-again.md) and [U20](U20-a-spreadsheets-reference-paid-again.md) remain. The venue cannot compare a text that it was never sent, or tell a reference that has become other words from a new one.

## Test

`ReferencesTest.aTextThatTheVenueCouldNotCompareIsRefusedWithItsNumber`.

## Cost

A program with longer references must shorten them, or send `References.of(text)` and do without the comparison.
