# A claim that was queued twice

`a_restarted_voter_gets_to_hear_an_entry_that_takes_minutes_to_cross` restarts a follower once the leader is sending it a large claim. It knew that moment by more than 10,000 queued bytes.
The claim has between 8,000 and 9,000, so the test got there only if something else was queued with it. With signatures the claim crosses and is decided, but the leader's queue stays under 10,000.

It now waits for 5,000 bytes, which is the claim's first crossing, and also asserts that the claimant is still waiting. What it demands after the restart is unchanged.
