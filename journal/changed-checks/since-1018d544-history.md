# Checks changed for history

| Check | Change | Why |
|---|---|---|
| `a_deletion_takes_the_place_of_its_deleters_words_and_of_nobody_elses` | Replaced by `a_put_back_takes_out_only_the_text_that_was_named` | It demanded the loss: the deleter's later words went with no question. The new one demands a refusal for any author, and the old result once the text is named. |
| `a_number_that_is_put_back_takes_the_place_of_its_replacement` | Names the text that goes | The same result now needs that. |
| `a put back replaces its deleter's words, and is refused beside somebody else's` | Renamed, and answers the new question | It still checks that nothing changes unasked, and the same final text. |
| `rigs/stories/restores.py` | A put back that is refused as `unconfirmed` is sent again, to replace the named text or to keep both | The peer now asks. No further refusal is excused. |
| `a request that the council cannot decide promises nothing…` | Expects "will be kept" for "cannot be done now" | The old words were false. |
| `an invitation's command has a name and a site…` | Demands no command until both fields are filled | It demanded the placeholders, which made a member called NAME. |
| `a site whose new laptop is only removed says so…` | Demands two Revoke buttons, and not one | The retired laptop now has one too. |
| `web/tests/readers.test.ts`, `web/tests/access.test.ts` | Fill in the name and site before they read the ticket | The command is not shown before. |
