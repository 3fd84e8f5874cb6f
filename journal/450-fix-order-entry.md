# 450: FIX order entry

## Problem

An engine with nothing but its ordinary store must go on at any front end. So every ExecutionReport must be made again anywhere, under the same number, and the venue must know exactly which of the engine's messages it has acted on.
Our responses are not enough for that. An `OrderCancelled` has no symbol, side, ClOrdID or filled quantity.

## Options

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| QuickFIX/J as a gateway, with a store of its own | The store dies with its machine ([390](390-one-fix-session-layer.md)) |
| FIX as a second protocol of the desks, with MsgSeqNum as the response number | It saves one hop. But the hot responses must grow, or every second number is a gap fill. Resends, repeats and resuming after lost history would be written twice |
| **A Trader session gets a stream of reports, as a Clearing session has** | Chosen. `ReportStream` serves both, and the front end is an ordinary client of the desks, so admission and failover are theirs |

## Decisions

- **A `FixRequest` wraps the venue's own request.** It has the MsgSeqNum, and the number that answered its connection's Logon. The core counts it as received in the record that acts on it, so no resend can double an order, or execute one that was rejected. Stops and expiry needed only a mapping.
- **A faulty order goes into the sequence too.** A session's Reject is never resent, so a failover could have left it without an answer.
- **A ClOrdID is a tag,** and a replace renames its order. A copy is recognised before any other check, so `RateLimit` or `Overloaded` on a copy never reads as the order's fate.
- **A Logon whose number is too low is refused,** although drop copy takes one. A stale Logon from a frozen front end would otherwise have old orders asked for again. So order entry needs ResetSeqNumFlag, which is one stored offset.
- **A failed Logon gets a Logout only where counting it is harmless,** or where the engine asks for that. We looked for a message that QuickFIX/J shows and QuickFIX for C++ does not count. Each candidate rested on one engine's quirks, and would lose a report silently on another.

## Mistakes

The outsider's check found all four.

- **Late orders.** A message that found its socket empty was taken as undelayed, so as to follow a clock that is set back. An order that the network had held up looks the same. The difference between the clocks now rises only as far as a TestRequest's round trip proves.
- **A shed order had no answer.** The desk put a `Shed` into the wrapper and left its length as it was. The core's test had built its own wrapper, and so passed.
- **A standby site's front end** offered orders only to its own site's desks, whose ports are closed, and went on sending heartbeats. It now tries both sites, and sends the engine away if no desk takes it for 4 s.
- **Under TLS, QuickFIX/J did not see the answer to its Logon** until more bytes came. A heartbeat had hidden that, but after a new timeline the venue sends nothing more, so the engine never got back. BoringSSL had put its session tickets just before the answer, and now issues none on this port.

## Checked

Two QuickFIX/J engines with file stores each sent 48,680 orders to `./meridian up`, through a killed leader, each front end killed in turn, and a restart of the whole cluster.
Each order had one answer, in order, and the fills matched the balances. About 36% were rejected as stale, since the engines went on sending through every outage.
