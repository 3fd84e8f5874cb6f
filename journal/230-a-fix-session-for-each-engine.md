# 230: A FIX session for each engine, and report numbers

## Problem

A firm's engines shared one FIX sequence, and the venue inferred from session messages what each application had taken. Four rounds of patches left three ways to lose a report ([F3](bugs/F3-a-rejected-report-was-lost.md), [F21](bugs/F21-one-engines-receipts-spoke-for-another.md), [F22](bugs/F22-a-standbys-reject-locked-the-primary-out.md)). `LostRejectTest` shows why no further patch could do: an engine that rejected a report and one that took it send the same bytes afterwards.

## Options

| Option | Result |
|---|---|
| Better guesses about engines and receipts | Tried in the pages above. Each left a case that cannot be told from an innocent one |
| Repeat whatever has no receipt | Up to 40 s of duplicates for every firm at every failover |
| Let the firm see what it lacks, and fetch it | Chosen |

## Decisions

- **A session has one engine.** Its SenderCompID is state, and a Logon is a record. So the newest Logon wins at every front end, and a repeat no longer depends on what a connection remembers. The core copies each report to each of a firm's sessions, of which there are at most eight.
- **The report number is SecondaryOrderID (198).** Stock engines reject a tag that their dictionary lacks for the message, and FIX 4.4 allows this one in both ExecutionReport and CollateralReport.
- **Fetching has a session of its own**, whose numbers last for one connection. In the engine's session each fetched report would need a record in the sequence, so a firm could write millions of records by asking.
- **There is no index by report number.** Report numbers never fall along a stream and rise by at most one a message, so `ReportRange` finds the first by a search from the end.
- **Other changes of a balance are CollateralReports.** A firm's application that knows only fills rejects them as unsupported. That one rejection earns no repeat and no alert, so such a program keeps working.
- **The core holds how far it has heard an engine.** The venue used to ask for the last 65,536 messages at each Logon, and search the stream for each rejection among them. It now asks only for what it has missed.

## Limit

The firm must drop duplicates and watch its numbers. No venue can do that for it.
