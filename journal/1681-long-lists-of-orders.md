# 1681: Long lists of orders in the web server

## The problem

A replica lists 200,000 to 300,000 orders a second for everybody, 512 at a time. The web server made a whole list one read, with one thread and one deadline of 10 s.
Many long lists advance evenly, so beyond two or three million orders all failed together, and each client began again ([LM5](bugs/LM5-makers-who-cancelled-all-together-cancelled-nothing.md), [LM3](bugs/LM3-large-accounts-never-got-their-streams-back.md)).

## Options

We reasoned through these, and built only the last.

| Option | Why not |
|---|---|
| A longer deadline, or a larger share of the core for lists | It only moves the size at which all fail |
| A deadline for each page, within one read | Lists end, but 128 of them hold every thread, and a trader with one order waits |
| A mass cancel in the core that leaves stops | It would be the quickest, and needs no queries. But it needs a new cluster version, and does nothing for streams |
| **One read for each page** | Chosen |

## What follows from it

- **`cancel-all` cancels each page as it comes** (`Sweep`). It keeps a page's last order until the next page is there, because the venue finds its place by that order.
- **It goes on after its 5 s.** Otherwise a call for stops that stand behind very many other orders would never reach them.
- **Calls that are alike take turns** (`LongJobs`). Side by side they would send each cancel twice, and the venue holds a session to 2,500 useless requests a second.
- **Streams and `order/realtime` share an account's list** (`SharedListings`). One runs, and all who come meanwhile share the next, so neither more keys nor more tries add work.

Each begins with one page of its own. That shows that its key is still good, and an account with up to 511 orders needs nothing more.

## Measured

These are single runs of the scripts that found the bugs, on five processors of a busy machine.

| Scene | Before | After |
|---|---|---|
| 72 programs cancel 1,440,000 orders | None in 45 s | All in about 20 s, at the fourth call |
| 48 streams of 12 accounts with 100,000 orders | None in 90 s | All in 16 s |

`order/realtime` still lists the whole account for each of its pages. Many mass cancels at once still hold other traders up, since the core's limit is for each account.
