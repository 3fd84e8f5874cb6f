# Loading from CSV

**Problem.** A command books one transfer and takes about 1.2 s, most of it for its JVM and its login. So 100,000 deposits took 34 hours.

## Decisions

- **One login, and many requests in flight.** The references already make a second run harmless, so a load keeps no state, and the way to resume one is to run it again.
- **A malformed row stops the whole file, and a refused one does not.** A malformed row often means that the file is misread, as with a wrong decimal mark. A refusal is about one row, and comes when earlier ones are booked.
- **The header decides the separator.** The first of four separators under which a row has the required names wins. That also skips titles and `sep=;`, with no counting of characters. Apache Commons CSV does the parsing, and was a dependency already.
- **The whole column decides the decimal mark.** If no amount shows it and one could be read both ways, the command asks. The exception is a file separated by commas with no comma in an amount. Refusing a clean `1.500` there seemed worse than the rare German sheet that is saved with commas and whole thousands.
- **`kind` is required.** With a default, a misspelt header would turn withdrawals into deposits.
- **A row with a cell too many is bad even if that cell is empty.** `11,USD,1,500,wire-1,` would otherwise book 1 USD under the reference `500`.
- **An account that exists is not compared with its row.** No query shows its clearing firm, and its limits may have been amended since.

Commands, files and the HTTP API all make a `Booking` or a `NewAccount`, which knows its request, which rejection means a repeat, and the words for the others.

Of 126 variants of two sample files, as spreadsheets and people save them, none was misread. One ordinary form is refused on purpose: a number with an exponent has usually lost digits.

## How many at once

The load sends a batch and waits for its outcomes. These are whole commands for 100,000 deposits over TLS, in turns, on 16 processors with a load average of over 120, so they are rough.

| Batch | Seconds |
|---|---|
| 500 | 19.6, 15.5, 12.1 |
| 4,000 | 13.1, 10.3, 10.9 |

A file of ten rows took 4.3 s in the same conditions. I kept 500: front ends never hold an operator back, so a batch is what a trader's order can find ahead of it, and a few seconds of a load matter less. That delay was not measured.

A session's rate limit rejects requests rather than delaying them. The load sends those again, together with any later refusals of the same batch, since a withdrawal may have failed only for lack of the deposit before it.
