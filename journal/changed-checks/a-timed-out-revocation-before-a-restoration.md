# A timed-out revocation before a restoration

`a_lost_council_is_restored_and_cleanup_still_waits_for_everyone` let a `revoke` time out, to see the missing voters named, and then relied on its being dropped.
That was [a bug](../bugs/revocation-ended-with-its-request.md). It now lets `voters` time out, and expects the same words.
`an_accepted_revocation_outlasts_its_request_and_a_restart` checks that `revoke` names a missing voter.
