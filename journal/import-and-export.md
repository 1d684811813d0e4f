# Import merges from a base

How lines are merged has since changed: see [import by lines](import-by-lines.md).

**Problem.** `import` kept what a file and its document began with, and replaced all the rest. So editing one word near the top
of an exported manual deleted and typed again everything below it, and whatever a colleague had done there was lost or doubled. An audit
replayed 497 real merges of manuals through it, and 483 came out garbled. It also took several requests for each file, so two imports at
once doubled the text, and a stopped `--replace` left half a document.

## Where the base lives

| Option | For | Against |
|---|---|---|
| The API's `version` | Nothing to store | It reaches back 2,048 splices, and not across a restart. A file is edited for days. |
| The text, in the peer's folder, by path | The export holds only the user's files | Renaming or copying the export loses it, without a sign. |
| **The text, in a hidden folder of the export** | Moves with the files, even to another laptop | A compressed second copy. A folder that cannot be written has none. |

A base names its fleet. Without that, restoring a backup into a new fleet finds "no changes" in every file.

## Stopping between two steps

The edit and the base cannot be written together. A wrong base undoes or repeats an edit, while a missing one only makes `import` refuse. So:

- `export` forgets the base, replaces the file, and then writes the new base. The first design kept a record of intent, as `import` does. It
  needed five syncs for each file in place of three, to close a window in which nothing is lost. **That was a wrong guess:** to get out of the
  window, `export` overwrote any file that had no base, and so also a user's own. It now notes the hashes of the old and the new
  file first, at one more sync, and overwrites only those.
- `import` writes down its request, sends it, and then moves the base. The next import sends an unanswered request again under the same id.
  We first thought that the merge made this needless, since a change that has landed is the same on both sides. It is not, once a colleague has
  rewritten those lines. The test kills 40 imports and does just that.
- The id is a hash of the document's version and the patches. A hash of the name and the text, as the audit suggested, would make a second
  import of the same file do nothing for a day after someone had emptied the document.

## When both changed the same words

Refusing, as git does, leaves no way on: `export` must not overwrite the file, and `--replace` would drop the colleague's work. Applying both
sides' patches, as the CRDT does, turns 130 and 140 into "140130". So both sides' lines are kept whole, and `import` names the line.
The diff stops at words, with "1.25" as one word, so that two changes to a number cannot merge into a third number.

Words are matched only where each old line has one new line. At first they were matched across a whole changed passage. When a
colleague had added tank 1 above tank 2 and also changed tank 2, "shut" was found on the new line, and the import opened tank 1.

That still guessed wrongly, and the merge [was written anew](bugs/import-mistook-lines.md). The figures are from before that.

## Figures

Real peers. The merges are made from this project's own Markdown: one commit's version of a file is the base, and the versions before and
after it are the two sides. That gave 202, of which `git merge-file` merges 110.

| The two imports | Equal to git's result |
|---|--:|
| On one peer | 110 of 110 |
| On two peers that are apart | 110 of 110 |

Exporting 404 such files took 0.8 s, or 3.9 s with the disk busy. We chose imara-diff because it follows git's own algorithm, and did not
measure another. **Still open:** the same correction, imported on two peers that are apart, comes in twice. No diff can know of it in time.

# The token goes only to the peer

The command line sent the token to whatever held the port, which any user can take while the peer is stopped.

| Option | Why not |
|---|---|
| A token for each run, in `running.json` | The impostor still gets the text of an `import`, and can say "saved". A full disk leaves no token at all. |
| A Unix socket in the folder | Paths are limited to 108 bytes, and it is a second way in, to guard and to port. |
| **A challenge on each new connection** | Chosen. One more round trip on loopback. |

The proof covers both ends of the connection. At first it covered only the dialled address, so an impostor could keep the
client waiting, let the peer start on that address, and ask it. A browser cannot make this check.
