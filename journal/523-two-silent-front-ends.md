# 523: Two silent front ends

## Problem

When a standby site was cut off, two of the four front ends for readers fell silent. Drop copy was 2.6 s late, and the web's reads took up to 4.9 s ([472](472-runs-of-the-check-of-version-4.md)).

- `DropCopyClient` left its front end after 1.25 s, and then gave the next as long. It had no scouts, although the FIX port answers them.
- The web server opens a connection for each key that reads. A new connection waited 1.25 s before it looked elsewhere, even if its first packet had no answer, and a request can wait for several such connections in turn.

## Options

| | |
|---|---|
| Less patience for every attempt | A FIX Logon is sequenced, so a slow venue would never be logged on to |
| Always dial two front ends | A crowd that moves would bring twice the connections |
| FIX stays until a scout finds better, as the other readers do | Built first. A firm then stayed 5 s with a dead front end if no scout was answered, and `DropCopyClientTest` caught that |
| **Send scouts after 250 ms if the machine has not accepted the connection, or if FIX has just left a silent front end** | Chosen. A kernel accepts at once however busy its process is, so load alone sends no scouts. The attempt goes on beside them |

`SilentFrontEndsTest` has both cases.

## The run

With this change `standby seed=4713` still **failed** on 32 quiet processors. The web's reads were in time, but drop copy took 2,460 ms.
The outsider has a FIX client of its own, which followed the manual and gave each address 1.25 s. No server can help a client that has not reached it, so the manual's advice was the bug.
It now says to leave an address that has not accepted the connection within 250 ms, and the outsider's client follows that since c3825d77. Its limit of 2 s is unchanged.
An earlier run of the first act alone, on seven busy processors, was late throughout and showed nothing more.
