# Changed checks: strangers, thieves and revoked keys

| Commit | What changed | Verdict |
|---|---|---|
| 2abb4de | `thief_takes_a_key_for_its_name` accepts that the peer refuses to start with such a name. | As strict. Only that one message is excused, and the last assertion is the same. The council's own refusal is in `no_run_of_renamings_hides_a_name_and_none_is_a_key`. |
| 3183a65, c34269f, 6c28dde | The lying peer skips the new checks, forges under the true term, and feigns ignorance once revoked. | As strict. It still makes the same forgery, and these let it get that far: built anew at def300e, it takes over peers that skip the checks, as a revoked and as a retired key, and not those that make them. It does not forge the ledger from before its expulsion, which unit tests now do. |
| 0e71b69 | The lab's `have_the_expelled_heard` leaves out a peer that knows of its revocation. | As strict. It only delays the verdict, and asserts nothing. Such a peer is told no more, so the wait would always run out. |
| 0e71b69 | The council's test fleet relays no ledger from a peer that knows of its expulsion. | As strict. Real peers do the same, and every update that is relayed now passes the new checks. |

The reader also changed the rig of `make test-networks`: each peer has its own process group, and a failed wait gives its last error. No limit, timing or assertion changed.
[The reason](../finding-a-path.md#a-sleep-that-seemed-not-to-be-noticed). A second reader found cb943ff as strict: a wait still ends only on a true answer, within the same limit.

A last reader's verdicts:

| Commit | What changed | Verdict |
|---|---|---|
| 05f9db56 | The strangers' join and the pattern of its welcome have the start's new field, and both cases wait for that welcome. | Stricter. The bytes match `Join` and `Welcome`, and the 32 strangers, the limits and the assertions are the same. With the old bytes one case could not be set up, and `strangers_that_have_left_are_sent_megabytes` held with nobody let in, so those runs showed nothing. A missing welcome is now an error. Both hold, in one run each. |
| 0e7bfded | The liar's patch, which did not compile, follows two changed fields of a subscription. | As strict. The same version is sent against the held cut, and the other field is still empty. Only the order `cuts` sends that message, and no case gives it. With the new liar, `revoked_key_writes_as_another` is still broken by its forgery. The other cases were not run for this reading. |
