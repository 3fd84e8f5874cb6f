# 786: A quicker move

**Problem.** When a zone was lost in an overload, a session's move took over a second, and its requests then waited 400 ms more ([X37](bugs/X37-a-lost-zone-in-an-overload.md)). The method is that of [785](785-a-window-that-follows-the-debt.md).

**Causes.** There were three.

1. A client waited for 350 ms longer than its scout's outcomes took, in case every desk was equally slow. But a queue does not silence a desk, and only long cycles do. A desk with short cycles now says `awake`, and the client moves after its usual 700 ms.
   The word is the text of the present notice. Older libraries take an unknown code for the scout's latest answer, so a new code would have needed a second packet before each.
2. One old request tripled a desk's window, and young requests filled it. The common queue was then 300 ms long, just when the moving session's login and then its requests had to pass it. The wider window now ends with the last urgent request.
3. The responses that a session had missed were asked for only after its login. On a long link they are now asked for with it, and the replica answers when the login has been applied.

Each cell has the worst wait in ms. A third of the front ends freeze, and an election takes 400 ms. Each row adds to the one above.

| Design | Twice capacity | The same, and replicas lag 200 ms | 1.5 times, and links take 200 ms | Twice, and the election takes 900 ms |
|---|---|---|---|---|
| As it was | 2,245 | 2,207 | 2,250 | 2,691 |
| `awake`, with a first mend of [LT1](bugs/LT1-slow-links-starve-an-overloaded-venue.md) | 2,053 | 2,023 | 2,107 | 2,413 |
| Only urgent requests use the wider window | 1,697 | 1,877 | 2,050 | 2,292 |
| The replay comes with the login | 1,698 | 1,884 | 1,861 | 2,324 |
| **Fair turns keep their quarter of the wider window** | 1,714 | 1,882 | 1,865 | 2,199 |

Without the last step, clients that keep no window always had an urgent request, and quiet sessions had orders shed. `OverloadTest` caught that.

**Not kept.** Giving overdue requests most of the window from 650 ms on, instead of 800, saved up to 160 ms more. It refused the quiet half two fifths more orders in a plain flood, and the long election was still late.

**Not built.** A desk could send a session's requests right behind its login, which would save another round trip. But if a rival login won that epoch, they would execute under the rival's.
