# Another tab threw away what a paused tab typed after it woke

- Class: lost
- State: mended
- Found by: the audits of 0d7b917
- Cases: `frozen_tab_loses_later_typing`
- Test: `what a paused tab types after its draft was taken over is saved too` in `web/src/sync/tab.test.ts`, `an edit does not pass for saved because another tab has saved less under its id` in `web/src/sync/tab.test.ts`

**How it showed.** Over plain HTTP, with the peer down, a tab paused for ten seconds, typed on and was closed. Only the first
part was saved, and the page said "Held by everyone".

**Cause.** Without locks, a tab that does not answer is taken for dead. Its heir read the draft once, later removed whatever
was under that key, and stayed its heir for good. Both also use the same next id, so the answer to one could pass for the
answer to the other.

**Fix.** Before it acts, a session looks whether its draft is still what it last read or wrote. If not, an heir gives way,
and asks for the lock again. An owner stores its own again. A retry that is answered "saved" is checked against the
characters that have those ids, and listed as perhaps saved if they are not its own.

**Cost.** One more read of the storage for each key and message.

**Independent reading.** Random takeovers against a real peer still lost typing: see [that bug](forked-draft-passed-for-saved.md).
Those tabs share one process. Races between the processes of a real browser were not tried.
