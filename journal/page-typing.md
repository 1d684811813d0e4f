# How the page keeps typing

**The problem.** The editor must answer at once, while its peer may be slow, dead, or taking edits from elsewhere.
Nothing typed may be lost or doubled. A peer's versions do not outlive a restart, so after one the page cannot ask for
what it missed. This was the first design. Its diff and its drafts have since given way to [ids](typing-by-id.md).

## Options

| | Why, or why not |
|---|---|
| The CRDT in the browser, as WebAssembly | Not built. Each tab would be a replica that cleanup has to wait for, or that can be stranded. |
| `@codemirror/collab` | Not built. It wants the authority to refuse stale edits and to replay its history. Ours does neither. |
| One edit in flight, rebased with CodeMirror's `ChangeSet.map` | Built first (7f526aa). Wrong, see below. |
| One edit in flight, rebased on a row of pieces that keeps deletions | Chosen. It is the rule that the peer uses. |

## What the fuzzer found

`replica-fuzz.test.ts` runs a tab against a model of its peer, on texts of a few dozen characters with many edits in
flight. Every character is typed once, so the right result is known. Histories of 5,000 that ended wrong:

| | Delays only | Delays and restarts |
|---|--:|--:|
| `ChangeSet.map`, and a diff where the peer disagrees | 519 | 237 |
| The row of pieces | 0 | 16 |
| The same, with emoji disguised for the diff so that no two share a UTF-16 unit | 0 | 7 |
| The same, with one unit for each character | 0 | 0 |

The last also passed 100,000 histories. The failures that we read were deletions that did not happen.

**Wrong guess: that a diff could mend any disagreement.** Type after "d", while someone deletes "d" and writes "X" in its
place. Mapping forgets "d" and puts the typing before "X". The peer remembers it, and puts the typing after. The diff
then moves the text by deleting and inserting it, so a backspace that was waiting to be sent finds nothing to delete.

The model's characters are all different, which is kind to a diff. In real text, after a restart, an unsent edit can
land beside an identical letter instead of the intended one. Inserted text is kept whatever the diff says.

## Drafts

Storing a 1 MB base text at each keystroke is too slow, so a draft holds only the changed pieces and 48 units either
side. The first plan had a rescuing tab work out whether the sent edit had landed. It need not know: it sends each part
under the id that the closed tab would have used, and the peer ignores a repeat.

## What the browser tests found

- Fast typing in two places went as one edit, and a report has one outcome and one position for an edit. The return
  report marked "tea." as moved, and missed the sentence that had. Now the page sends one place at a time, and the peer
  says where each part of an edit's text stands (`stretches`).
- A fleet of two seats both on the council, so a cut-off ship cannot be removed, and no checkpoint names it as a blocker.
  The fleet view said that nobody held up cleanup. It now says that the council lacks a majority. The removal tests pin
  the council to the station; before, they passed only by cutting the link before the ship had its seat.
- Screenshots showed a cut-off ship calling its document fresh, since its crew were in contact with each other.
