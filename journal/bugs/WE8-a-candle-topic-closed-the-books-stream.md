# WE8: A topic of candles closed the book's stream

Status: fixed.

Found by: an outside test of the web API, at f7269d1f2.

## How it showed

While the history was down, a subscription to a book and its candles succeeded, and the connection was then closed, each time.

## Cause

The topic was made without asking the history, and its first reading failed.

## Fix

The server looks at the history's progress every second, and refuses the topic at once while that is 10 s behind. A running topic goes by the same figure, so it also ends if the database hangs, where it used to fall silent.
A topic that is already running still closes its connection once, because the API has no other way to say that it has ended.

## Test

`norDoBooksDependOnCandles` in `testing/ccxt/outages.test.js`.

## Cost

One small query a second for each server.
