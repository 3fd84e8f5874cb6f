# 451: A flood of FIX orders

## Problem

Traders and clearing firms share one thread. Fifteen sessions offered it 180,000 requests a second, while a quiet one sent 200. In one run it sent everybody away as `behind`. In the next the quiet session's p99 was 1,956 ms.
A request gave its room back at its outcome, which comes from the desk, while its report still waited on the replicas' link. So nothing bounded that queue.

## Options

All runs used [FixLoad](../experiments/fix-orders), with the whole venue on seven processors that other work also used. They were not made in turns, so only large differences mean anything.

| Requests whose reports are not yet written | The quiet session's p99 in the flood | p99 at 50,000 a second from 16 uneven sessions |
|---|---|---|
| No limit | Sent away; 1,956 ms | 134 ms |
| 4,096, in equal shares | 108, 129 and 213 ms | 78, 1,636 and 1,675 ms |
| **4,096, and each may have twice what is left** | 249 and 1,260 ms | 100, 121 and 126 ms |

With either limit nobody was sent away, and every request was answered. The cause of the 1,260 ms is not known. The flooding sessions themselves waited up to 16 s.
Equal shares starved the busiest session, which sent two fifths of the traffic. A connection's turn for writing now also grows with the length of the cycle. That was not measured by itself.

## What is left

A front end has no warm-up. When 10,000 requests a second hit a venue that had just started, p99 over the first 8 s was from 0.7 to 3.3 s, and up to 31% of those seconds' new orders were rejected as stale. With the present rule it was 1.5, 1.9 and 2.2 s. See [D23](bugs/D23-a-cold-venue-on-full-processors-is-late.md).
