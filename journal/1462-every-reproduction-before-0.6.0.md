# 1462: Every reproduction, run before 0.6.0

The outside tests of 0.4.0 and 0.5.0 left 106 scripts, each of which showed one bug on real processes. All ran once on 111e1db04, three at a time on 16 processors at load averages of 150 to 500, in about 40 minutes.
**91 found their bug gone, one found it present, and 14 could not set their scene.** None of the old bugs was back, and one missing scene led to a new one.

## Gone, as written

AC1, AC3 to AC5; BK1 to BK9, BK11 to BK14; CL1 to CL9; CO1, CO2; KN2, KN4 to KN11; LB1 to LB7; MA1 to MA7; PB1, PB2; PC1 to PC3, PC5, PC7 to PC11, PC13; RC3 to RC7; SQ1, SQ3; UP1, UP2, UP5 to UP7; WB1 to WB4, WB6, WB8, WB9, WB11 to WB18; X14.

The scripts of RC6 and RC7 play only the halves that have been mended.

## A new bug

The script of [WB10](bugs/WB10-an-order-filled-after-cancel-all.md) had no scene in three runs, one of them on a quiet machine, because a `cancel-all` of 60,000 orders kept timing out. That was [BG2](bugs/BG2-cancels-by-name-counted-as-waste.md). With its fix, the script says "gone" as it is written.

## Scripts that judge time

[ST1](bugs/ST1-readers-kept-a-trader-from-cancelling.md) and [ST2](bugs/ST2-a-makers-history-held-up-other-accounts.md) need eight processors, and had been given five. With sixteen that were shared at a load average of about 250, ST1 said **present**: its 1,000 readers got 36 answers a second, and no cancel was carried out. ST2 lost its first login.
Each then ran once on a quiet machine, at f04814a1f, and found its bug gone. ST1's first cancel was carried out, and ST2's slowest read took 74 ms. So a starved web server can still refuse cancels with status 503.

## Scenes that an intended change has taken away

A copy of each script was changed as little as possible, and keeps its trigger and its verdict. Every copy found its bug gone. None was run against the release that had the bug.

| Bug | Why the script fails | What the copy does |
|---|---|---|
| [BK10](bugs/BK10-a-second-loss-refused-the-way-back.md) | It says **present**, as in [journal 840](840-every-first-reproduction-again.md), because its login with a blank timeline gets `timeline_required` | It keeps its timeline's name, which is an easier case, and opens the books after each restore |
| [KN1](bugs/KN1-rounding-overdrew-an-empty-fund.md), [CO5](bugs/CO5-a-take-profit-blocked-a-stop-loss.md), [MG3](bugs/MG3-deleveraging-passed-over-the-first-in-line.md) | They list a perpetual with one feed | It starts the venue with `--fault-injection` |
| [MG2](bugs/MG2-a-relisted-book-stayed-suspect.md) | It gives `--allow-fewer-feeds` | It leaves that out |
| [MG1](bugs/MG1-the-cancel-timer-slept-through-an-outage.md) | Doubtful clocks now [hold the books](931-doubtful-clocks-hold-the-books.md), so its taker is rejected | It starts the third sequencer, and sells as soon as the book opens |
| [WB5](bugs/WB5-prune-orders-deleted-a-live-order.md) | The books stay closed after a restore | It gives `confirm-access` |
| [SQ4](bugs/SQ4-an-old-disk-won-after-a-put-back.md) | The same after an override. Its buyer also sets no deadline just after its first login | It opens the books, and waits 2 s after the login |
| [AC2](bugs/AC2-passwords-went-to-a-revoked-key.md), [SQ2](bugs/SQ2-relays-kept-the-old-voters.md) | As in journal 840 | The same as there. SQ2's order is now rejected, but its verdict asks only for an answer |
| [CO3](bugs/CO3-fills-used-up-the-room-for-withdrawals.md), [CO4](bugs/CO4-moves-used-up-the-room-for-withdrawals.md) | As in journal 840 | It fills the room with session 324000, since a session ID now counts 672 bytes, and with account IDs in steps |

The copies for SQ4, CO3 and CO4 each took a second try to set their scenes.

## A restore that may have hung

A tester's script for [TU4](bugs/TU2-a-held-withdrawal-was-debited-again.md) had twice outrun its limit in a restore, and was not kept. We read `restore`, and found no wait and no loop without a bound.
We then restored one venue 15 times with a running back office and a lost approval, at load averages of 200 to 370. In three of those the history's database survived. `restore` took at most 4 s, and the `up` after it at most 13 s. So nothing was explained.

## The open bugs

X32, RC7 with TG1, and SK1 each had a new attempt, which their pages describe. Only that for X32 was kept.
The pages of TC4, TG3, RC6, R3, M12, X2 and X3 were read again, and nothing was built for them. In each, the venue gets the same bytes in two histories that need different answers. We found no remedy beyond those that have been tried, which shut out a client that the released manual allows or need something that the operator must add.
