# 211: Telling clients that history was lost

## The problem

A client that resumes gives a number, and a restored venue uses the lost numbers again ([U3](bugs/U3-a-restored-venue-forgot-silently.md)). Released clients know nothing of [timelines](210-timelines.md), and must still get through every restart that loses nothing.

## Options

| Option | Verdict |
|---|---|
| Refuse every resumption across a timeline | Most cold starts lose nothing, and all would need a reconciliation |
| Refuse only numbers that are in the future, as before | They stop being so as soon as the session gets new responses |
| Let numbers jump at a new timeline | SoupBinTCP's numbers are implicit and have no gaps |
| Put the timeline in every response | It costs bytes in every message, and does nothing for released clients |
| Use SoupBinTCP's session name, and keep each stream's end for each timeline | Chosen |

## The design

A new timeline closes every connection, so the name in Login Accepted covers all that the connection carries. The core keeps the last number of the last four timelines in which a session logged in (`StreamEnds`), and
`StreamHistory` judges a claim against them. A client that names no timeline is refused if it asks for a number that no login in the present timeline can have been sent. The refused login is never sequenced, or trying again would make its number come true.

## Limit

For a client that names no timeline, another program's use of the same session hid the loss. [340](340-clients-that-name-no-timeline.md) ends that.
