# UL24: An old timeline passes for a loss

Status: fixed once cluster version 7 is final.

Found by: reading [journal 851](../851-removing-the-unsafe-ways.md).

## How it shows

A client is away while another program logs in to its session in each of four later timelines. When it comes back it gets `history_lost 0`, although it has lost nothing, and must reconcile.

## Cause

The core keeps a session's last number for only four ended timelines.

## Options

| Option | Verdict |
|---|---|
| Admit it unless a known loss has followed its timeline | The numbers also catch losses that the venue does not know of, as after old disks. That would trade a needless notice for a missed one |
| Keep more ends | It only moves the bound, and the verdict of a login has a fixed size |
| Read the client's last response from the archive, and compare its sequence number with the end of the named timeline | Chosen. It is exact, and is a new question to the gateway replicas (`OldResponse`) |

## Cost

Such a login reads one response first. If that is no longer retained, it is told of a loss as before. A subscriber to market data is still told after five restarts, and starts again from a snapshot.

## Test

`TimelineTest.oneThatWasAwayWhileItsSessionWasUsedInFiveTimelinesHasLostNothing`.
