# WH1: A private stream stayed open although its records had stopped

Status: fixed.

Found by: a lead from the outside tests of the web API and the history.

## How it showed

With every sequencer paused, a stream was still open after a minute. The manual says 8 s.

## Cause

Any answer of a gateway replica counted as a sign of life. One that is cut off from the sequence still answers every 2 s.

## Fix

Only an answer that reaches a newer record counts. An idle venue makes ten records a second.

## Test

`aPrivateStreamEndsWhenItsRecordsStop` in `testing/ccxt/outages.test.js`, which failed before.

## Cost

After an outage of 8 s, clients must subscribe again.
