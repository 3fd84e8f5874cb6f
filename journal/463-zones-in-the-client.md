# 463: Zones in the client, and spreading out again

## The problem

A client's standby connection went to another machine, which could be in the same zone. Sessions also stayed wherever a failure had left them ([K37](bugs/K37-pauses-of-the-whole-venue.md)), so the next failure could move twice as many.

## How a client learns zones

| Option | Verdict |
|---|---|
| In `SessionConfig` | Every trader would have to keep a map of the venue up to date |
| A front end sends the list of addresses and zones | Clients may know other addresses, through names or translation |
| Each front end tells its own zone, in a notice | Chosen. It costs one wasted handshake for each front end of its own zone that a client tries |

A standby in the same zone is kept until a better one has answered. Dropping it first would leave a session with none for as long as the other zones are down.
The same now holds for machines: a standby site's closed ports would otherwise have been the only candidates of a venue on one machine.

## Who starts a move

A front end that sends sessions away cannot say where they go, and under TLS they would go to their standbys. So the client goes back by itself, to the first front end in its own order. Those orders are even, so no counts are needed.
It passes over front ends that it only skipped during the failure, or a third of the displaced sessions would move again while the venue is still degraded.

A move cancels the orders of a session with cancel-on-disconnect, and the library does not know whether it has that. Telling it at login was simpler, but an operator can now amend a session that is logged in.
So the client asks just before it moves, and the desk asks a replica. An older front end or replica does not answer, and the session stays.

Subscribers and clearing firms do not go back, and nor does the Python client. All of this was tested on the stepped venue, with its simulated clock.
