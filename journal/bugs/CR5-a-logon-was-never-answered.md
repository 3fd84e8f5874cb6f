# CR5: A FIX Logon was never answered

Status: fixed.

Found by: the simulation, with seed 270, once a change of messages had given it other runs.

## How it showed

One replica for drop copy was 70 ms late, and the link to the other broke. A Logon at that moment got no answer, and its engine left after 1.25 s.

## Cause

A replica sends a firm's messages only on a link that has shown its password. The Logon was answered while no link had, and the front end looked for that answer only in live output.

## Fix

Until it has the answer, `ReportStream` also reads the session's stream from where the password was checked. A replica replays whatever live output has left out.

## Test

`MissedAnswerTest`.

## Cost

None unless there is a hole.
