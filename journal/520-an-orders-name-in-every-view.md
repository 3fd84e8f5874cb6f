# 520: An order's name in every view

## Problem

A replace by FIX gives its order a new tag, but only the FIX report said so. The history and the web's streams are made from responses, and so kept the first ClOrdID, while queries showed the last.
Drop copy had no tag at all. And an earlier tag found its order in a query, but a cancel by that tag was told `UnknownOrder`.

## Options

These were reasoned, and not measured.

| For the new name | |
|---|---|
| The history reads the `FixRequest` | The web's streams see only responses, and would need another way |
| A tag in `OrderReplaced` | 36 more bytes in one response of six, nearly always zeros |
| **A response of its own, `OrderRenamed`** | Chosen. It comes before the outcome, so a stream shows one change, with the new name and the new terms together |

| For drop copy | |
|---|---|
| A tag in every `ClearingFill` | A quarter more bytes in the largest stream of a crash |
| A second template for tagged fills | Programs on the library of 0.3.0 know a fill by its template |
| **A last field, before which the block ends if there is no tag** | Chosen. No byte changes for an order without one |

A firm would look for the trader's name in ClOrdID (11). But 0.3.0 promises the `orderRef` there, and its library fails on anything but digits. So the tag is in ClOrdLinkID (583).

A fill keeps the name that its order had at the time, because that is what the trader's engine and the firm were told. The history finds it by a partial index, which costs nothing for orders that were never renamed.

## Checked

`testing/ccxt/fix.test.js` replaces an order by FIX while the released ccxt watches it and reads its history. `LedgerTest` holds the history's names against those of FIX reports and drop copy, over generated sequences.
The reference model was changed by the same hand as the core, so its agreement shows less than usual.
