# Audits

## The page and the command line

An independent reader found 7 faults, each on real peers, and one loose test. One more fault was known. All are mended, each with a test, but for one.

| Seen | Cause | Fix |
|---|---|---|
| An import that opened tank 2 opened tank 1, with no warning. | Words were matched across lines, and a colleague had added a look-alike line beside one that they changed. | Words merge only where each old line has one new line. |
| The same, between two peers that are apart. | The edit that `import` sends is a diff by word, and a file does not say which line is which. | Open, and a stated limit. Replacing whole lines would strand every late edit to them. |
| `export` overwrote a user's own file, just after `import` had advised an export. | Any file without a base was taken for the remains of a stopped export. | It notes the hashes of what it writes. |
| `export` replaced a good backup with what was left of a damaged document. | Mending in place had made such a document readable. | It refuses that file. |
| An impostor got the token. | The proof covered only the dialled address, on which the peer could start while the client waited. | It covers both ends. |
| `append` dropped what it had read when its input failed, as when an instrument is unplugged. | The error was returned before the rest was sent. | It saves, and then fails. |
| `append` saved nothing of lines that end in a carriage return, until it had 1 MiB. | It knew only line feeds. | It knows both. |
| The page dropped a delete of text that an old disk lacked. | Missing text was taken for deleted. | [It asks the peer](typing-by-id.md#a-delete-of-text-that-is-not-there), and lists the delete. |
| `replica-fuzz.test.ts` passed a planted replica that lists typing which has a place. | It had been loosened to accept anything on the list. | Typing may be listed only after a gap that took both its neighbours. |

**Suspicions left,** from reading alone. A signed-in browser gives the token to whatever takes the port. `export` from an old disk that
has not caught up writes older text over a backup. Both are stated as limits. Something that holds the port and says nothing
makes a command wait for ever. A file of an export that has got another owner is, if imported by itself, named as if it were in no export.

**What held.** The page's placing by id, now with line ends among the typing: 2,000 runs, with 123,586 edits and 8,813 line ends.
Only one line end is on its way at a time, and no run has an old disk. A retired laptop's editor is read-only. By reading: retries and
drafts, stopped imports, names and links.
