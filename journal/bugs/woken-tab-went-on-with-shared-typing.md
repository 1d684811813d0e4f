# A tab that woke after a takeover could show a wrong text, and lose all later typing

- Class: lost
- State: mended
- Found by: an independent tester of the clients
- Cases: `woken_tab_loses_all_later_typing`
- Test: `a tab that learns from %s that another has gone on with its typing lists it, and neither sends any more of it` in `web/src/sync/tab.test.ts`, `nor because another tab has saved the same, which the text had when the edit was made` in `web/src/sync/tab.test.ts`

**How it showed.** Over plain HTTP, another tab saved a paused tab's "Day 2.". The first woke, sent it too, and lost its socket before the answer. Its editor then had the text twice,
and every later key threw, under "Saved on this laptop". In unit tests, a delete passed for the other tab's insert, which was then saved again, and a key that took back saved typing went unlisted.

**Cause.** A tab that knew of the takeover went on sending, under the ids that the other had used, and guessed from the text whose edit an answer meant.

**Fix.** It no longer does. A tab that finds its draft written by another lists all its pending typing as perhaps saved, and takes new ids. The other then gives way, as before.
The state of a forked draft is gone. The guess is left for a tab that has not seen the other's write, as with a full storage. It now also knows another's edit by ids that were in the text already,
and by characters under the ids of its deletes. The random takeovers now draw pauses, sockets that drop at an edit and kills of the peer, and compare each editor with the peer.

**Cost.** What the other tab had not yet saved is listed, where it used to be saved. So is an edit that was saved, and whose answer the paused tab had not read.
By reading only: a tab that writes before the other's write has got to it does not learn of the takeover. If the other's edit under that id has since been deleted, a retry can still pass for saved.

**Independent test.** In Chromium, a tab was held up by a dialog or a long task, and woke to keys, Backspaces, a colleague's delete, a dropped socket or a restarted peer. Its editor always ended with the peer's text.
What is left above is real, and as at 88f13e35: keys that wait behind a long task come before the other's write. If they make "Day 2!" of "Day 2.", a colleague has deleted the saved words, and the socket drops at the edit, "!" is neither saved nor listed.
Also as before, the cursor of a tab that has listed its typing ends up in front of what the other saved.

**Since then** [the waiting keys](woken-tab-wiped-out-the-news-of-a-takeover.md) and [the cursor](woken-tab-typed-before-its-own-words.md) have been mended.
