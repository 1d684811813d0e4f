# A known id never runs again

## The problem

Six open bugs had one root. A peer or the page decided whether to apply a retry by looking at the text. But text that is missing may never have been saved, may have been lost, or may have been deleted by a colleague.
Each fix had added a case: a hash of what a delete would hit, an exception for keystrokes, a minute's grace after a start. Stubs also cost the goal of four bytes an edit.

## Options

| Option | Result |
|---|---|
| A stub for every edit | `peak-short` takes 12.88 bytes an edit, where `peak`'s gate is 8. |
| No stubs | Eight tests failed. The API accepts a bare `{id, text}`, and scripts rely on it. |
| Refuse bare keystrokes while receipts may be gone | [227 of 600 seeds failed](bugs/retry-doubled-after-a-lost-disk.md). |
| Let a later run apply an edit, if the named one ended cleanly | Unsafe. A backup from between two runs would repeat the second one's edit. |
| An edit names a run, and only bare ones leave stubs | Chosen. |

[The API's manual](../docs/api.md#retries) has the rule. The lab's typists now name a run, as all our clients do. That changes the workload, so here are both (`peak-short`, simulated, one run each):

| Typists | `bytes_per_edit` | `delay_p99` | `peak_memory` |
|---|--:|--:|--:|
| Bare, when keystrokes left no stub ([measured earlier](bugs/stubs-cost-over-four-bytes.md)) | 4.29 | | |
| Bare, now (`bare = true`) | 12.88 | 3.5 s | 84 MiB |
| Naming a run | 3.51 | 2.1 s | 39 MiB |

So a program that sends bare keystrokes pays three times what it did, and is no longer doubled in silence.

## What went and what came

**Went:** `doomed`, `is_keystroke`, `may_get_back`, a lost edit's second receipt, the separate answers by receipt and by stub, and the page's three degrees of certainty.
**Came:** `run`, one `FirstTry` for receipts and stubs, a recall over HTTP, and the two reports below.

We expected 150 lines to go and 70 to come. In the protocol about 200 went and 390 came, and with the API, `append` and the page 280 and 640. The estimate left out the plumbing and the reports.

Nothing stored needed converting. A stub's hash is as it was, which a test on the kept folders pins. A draft gained an optional `run`.

## What no program can mend

In each of these, two histories leave the peer the same bytes, and one of them needs the retry to take effect.

| The retry meets | The other history | What the peer does |
|---|---|---|
| A disk that was rolled back without a sign | It crashed before the first try came. | It says "not saved", and notes the edit that is sent again. If forgotten edits of its own come back before that is stable, it reports `maybe-doubled`. |
| A disk whose last commit [only a backup has](bugs/backup-brings-back-an-unanswered-edit.md) | The write was torn. | An edit that is sent again after "not saved" leaves a stub. The restored backup finds its own receipt for that id, and reports `doubled`. |
| An old disk at sea, with a bare request | It is a first try. | It takes the edit with a warning, and reports `doubled` when the stubs meet. |

It deletes neither copy, since [that lost both](bugs/undoing-a-double-lost-both-copies.md). The first plan was to flag every edit that returns from such a run, and all of a restored disk's last commit.
That needs a map from runs to streams, and would warn after most restores. Marking the edit that was sent again is less, and names the right text. It needs the client to keep its id.

## Wrong guesses

- **That the page could list every draft whose id the peer may have forgotten.** A draft that was never sent, from a laptop that was shut for the weekend, was then listed and not saved. A browser test caught it.
  Such a draft still goes in if nothing stands between its neighbours, and so does one of the first release on a restored disk. That is the one inference from the text that is left.
  It is wrong only if the browser's storage went back to before the typing was sent, and the typing has been deleted since, or is on a disk that is gone.
  The peer's running time cannot replace the browser's clock there, since it goes back to the last receipt at each start.
- **That a sign of lost receipts is never false.** [A sound returning ship had one](bugs/returning-ship-doubted-its-receipts.md). That was harmless while it only added a flag to an answer.
- **That the wait for a neighbour could go.** A client that hears "lost" enters its text anew, so the peer still says "ask again" while it is catching up.
- **That `Losses::doubts` could go.** It says which documents a write-off has cost something. Without it, a kept edit in any other document would be in doubt once its text was deleted.
- **That "not saved" needs no date.** An independent reader retried a saved append after its receipt had expired, and was told to send it again. The answer and the manual now say "in the last 24 hours".
