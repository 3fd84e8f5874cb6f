# 682: The closing check of 0.4.0, in short

The check found no wrong answer and no lost record, but **several of its runs failed on time.** It ran on 6567adbf with seed 6610, and the hour ran on the same code.
The release has [one later change of code](621-a-window-after-an-outage.md#whose-silence-counts), which the check read but these runs did not have.

| Run | Machine | Result |
|---|---|---|
| `annex`, `clients`, `fall`, `standby`, and `wild` with every kind of client, TLS and power cuts | Quiet | Every promise held. The worst wait in `fall` was 243 ms |
| `peak` | Quiet | **Failed:** 47,440 requests were late after 3 s without a quorum. A lost leader cost 157 ms, and a lost front end 1.1 s |
| `power` with TLS | Quiet | **Failed:** 10,484 requests were late after everything had lost power |
| The search for theft, and the drills | Busy | Passed |
| 15,000 simulated seeds | Busy | **One failed,** and does so every time. In 66102381 one snapshotter is fenced, the other's archive is damaged 217 ms later, and both front ends send their readers away |
| 100 chaos schedules | Busy | **Twenty failed,** with waits of up to 61 s. One of them never became ready, one gave no final hash, and in two a fault did not land |
| [An hour](652-an-hour-with-the-default-retention.md) at 20,000 requests a second, with faults and default retention | Busy | **Failed** on time. None of its 72.4 million requests was wrong, lost or unanswered, and the live heaps were level |

The traders of `peak` and `power` keep no window, so those two failures look like [O7](bugs/O7-waits-had-no-bound.md). That is not shown.

The chaos schedules that failed lie between 661019 and 661056. They ran while [a build](681-a-build-beside-other-work.md) took most of the processors, and the machine ran out of memory in that time. A build also ran during some of the hour's faults.
That probably explains both, but they count as open.
