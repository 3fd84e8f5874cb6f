# LB3: One account's followers disconnected everybody at their front end

Status: fixed.

Found by: the outside test of the libraries. An account with 60 followers cancelled 30,000 orders. The front end closed every connection, and a bystander lost its orders.

## Cause

Each follower gets its own answer of megabytes, on the links that carry everybody's responses. The replica charged for an answer only after all the questions had left its line, so it sent them all at once.

## Fix

Answers of more than 256 responses take turns, at 250,000 responses a second between them. A first attempt at a million a second got through the mass cancel, but the front end was still cut off when the followers resumed.

That was a fixed rate, which a slow link could still not take. So every answer with a response in it now also waits while its link has over 1 MB queued.

## Test

`FollowingTest.followersThatAreFarBehindCatchUpInTurn`, and `andWaitWhileTheLinkToTheirFrontEndIsBackedUp`. Before the second fix, that test's sixteen followers had 9 MB queued after half a second.

## Cost

Sixty followers that are each 30,000 responses behind need about 7 s. Another account's large answer waits behind them. Followers also wait while traders' own responses keep the link backed up. One that falls over 32,768 responses behind meanwhile is closed.
