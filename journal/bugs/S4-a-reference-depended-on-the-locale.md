# S4: A transfer's reference depended on the locale, so a repeat moved the money twice

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

A deposit with the reference `SEPA Müller 77` was credited under `LC_ALL=C`, and again under UTF-8. Two different Russian references were taken for one.

## Cause

The JVM decodes arguments by the locale, and the reference is a hash of the result. The command line also replaced `@name` by that file's contents.

## Fix

`References.of` takes only printable ASCII, which also rules out two spellings of one accented letter. No argument is expanded from a file.

## Test

`VenueCommandsTest.aReferenceMeansTheSameInEveryLocaleAndDirectory`, seen to fail first. The reproduction says "gone".

## Cost

A reference in other letters is refused, and must be transliterated.
