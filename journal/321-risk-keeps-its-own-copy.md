# 321: Risk keeps its own copy

## The problem

After [251](251-risk-keeps-up-by-doing-less.md), the core's thread still checked every changed account, copied it for rankings, and reviewed each account in distress. In a wave of liquidations those looks wanted more time than the requests did,
and could have a fifth. So a risk replica fell behind the witnesses, admission waited for it, and being behind made it look less.

The role had a fault of its own. Removing an account from `ReviewQueue` searched a whole queue for an object of the wrong type, so it took longer the more were in distress.

## Options

| | |
|---|---|
| Cheaper looks | A close took two or three reviews, a check and a copy. Even at half the price, 25,000 a second would take an eighth of the thread |
| Read the core's memory from the role's thread | Nothing on the core's thread. But every read could be torn, and the role would depend on the layout |
| Follow the core's output | 251 rejected it: a second implementation of holds, settling and funding |
| **The core reads out the figures that changed, and the role keeps an exact copy** | Chosen. Only the last step of a margin is written twice, in `PerpetualView`, and a test holds it to the atom |

The core notes an account and a perpetual in a ring, which on a witness has one slot. A risk replica reads those rows after every 64 entries. It reads all accounts once at the start, and again if it has missed a million changes.

The price levels of 251 are gone, with `Triggers`, `Readings`, `Inspection`, `Survey`, `RankingPass` and the slower pace of a replica that is behind. One number, the drift, bounds how far any mark has moved, and each account has a limit for it.
The package is no shorter for that: it has 2,007 lines, and had 1,968.

## Figures

[liquidation-lag](../experiments/liquidation-lag) plays a workload in venue time. The table gives one replica's time as a share of what the requests took in the same seconds, because the machine was very busy. Each is one run.

| `liquidations.toml`, seconds 14 to 18 | On the core's thread | On the role's |
|---|---|---|
| 0cf14c33 | 156% | 170% |
| The copy | 28% | 418% |
| And proposing only what can close ([322](322-proposing-only-what-can-close.md)) | 25% | 413% |
| And laps and rests, as below | 24% | 236% |

That tool overstates the core's share, since both roles spoil its cache on the same thread. On real processes, in `cascade.toml` at 38,000 requests a second, a risk replica's deciding thread took 0.135 of a processor and a witness's 0.12.
Reading the changes was 4.7% of the former. The prices were 4.1%, which is a fixed half a percent of a processor. **So it still costs more than a witness's, by about a twentieth at full load.**

The copy has a price in a calm market. In the seconds of `twice-the-peak.toml` before anybody is in distress, the role took 15% of the requests' time, where it had taken 3%.

## What failed

- **The drift first added up each look's largest move.** The workloads price a twenty-fifth of the books every 20 ms, so it ran 25 times too fast, and judging was nearly half of the role's time. It now has laps, as the core's has.
  Accounts near a line are then due in every pass, so a pass rests in proportion to its work. Rankings do too: some side was always missing, and they ran without a break.
- **Reading the changes in the look** took 8.8% of a starved deciding thread, because the rows had left the cache just when the replica was behind. Reading them between records takes the 4.7% above. The two runs were of different workloads.
- **We first judged the role's garbage harmless,** at 13 MB a second in `twice-the-peak.toml`. That was without the replicas' alignment of 64 bytes, and with few positions to an account. In the whole of `crash.toml`, young collections then stopped
  a risk replica for 10 to 47 ms, five times a second. Margins, positions, rankings and the views of books are now used again. In 13 s of `cascade.toml`, two roles made 231 MB where they had made 774, with the same chain.
  Two full collections of about 100 ms freed only 47 and 56 MB, so those probably have another cause.

## What it gives up

Rows that are read between records are trusted, as they are when deciding. A damaged one can therefore reach the copy, and misplace a counterparty or hide an account, until the scrubber fences that replica. The core still judges every proposal, and the other replica has its own copy.
