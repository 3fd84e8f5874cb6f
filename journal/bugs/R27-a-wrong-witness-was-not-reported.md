# R27: A witness that had gone wrong was not reported

Status: fixed.

Found by: a review of a test that had been made weaker, in the simulation.

## How it showed

A witness had misread an order while the others were down. One of them came back, the two differed, and the wrong one rebuilt itself. It was never fenced, so nobody heard that its machine had failed.
`LostDisksTest.aStateThatTheWitnessesHaveOutvotedIsNotKeptOnOffer` had shown this with one seed, and had been changed to ask for no fence.

## Cause

A dispute is settled by holding the old chain value against the replay's. The witness loaded the newest snapshot, which by then lay beyond the disputed record, so there was nothing to compare.

## Fix

Until its dispute is settled, a witness starts from a snapshot no later than the disputed record, and does not skip ahead.

## Test

That test asks for the fence again, and first makes sure that the saved state is wrong. It failed with that seed before the fix.
`norIsOneThatItsOwnReplayHasShownToBeWrong` covers the withdrawal of a last state after a dispute, which had no test.

## Cost

A longer replay after a dispute, if a snapshot has been certified meanwhile. The other witnesses then have a majority without it. If the stream has been dropped beyond the disputed record, the dispute is still not settled.
