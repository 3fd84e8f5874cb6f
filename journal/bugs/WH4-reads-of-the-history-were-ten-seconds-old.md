# WH4: Reads of the history could be 10 s old, and did not say so

Status: fixed.

Found by: a comparison of the promises with the manual.

## How it showed

With the history node paused, `execution/list` gave a key an empty list 4.5 s after another key of its account had traded.

## Cause

The server refused only a history that was 10 s behind.

## Fix

A read waits until the history has all that had happened 2 s before the request, and is refused after 5 s. Refusing at once would have failed every read while a busy history is 3 s behind.

The other long limits of the web API stay. Five seconds for an outcome and eight for a private stream are when the server gives up, which takes more than one fault. Neither gives a wrong answer, and shorter ones would end requests and streams that are about to succeed.
Listings can be 10 s old only while no port for queries or market data answers, and a ticker's sums over 24 hours can lack as much.

## Test

`noAnswerLacksWhatIsOverTwoSecondsOld` in `testing/ccxt/outages.test.js`, which failed with the old limit.

## Cost

Reads are slower while the history is 2 to 7 s behind, and are refused from 7 s on instead of 10.
