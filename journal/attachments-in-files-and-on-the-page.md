# Attachments in files, and on the page

`import` refused 443 of a real manual's 495 files, each as if it were damaged text.

## Text or attachment

| Rule | What is wrong with it |
|---|---|
| Whatever does not decode | A text that a crash has zeroed, or one in Windows-1252, would become a file that nobody can edit, where it gets a useful refusal. An SVG would be a document. |
| By its ending alone | A manual has CAD files and firmware with endings that no list has. |
| **What it was; else by its ending; else NULs among invalid bytes** | A binary file with an unknown ending, whose first 8 KiB lack either sign, is refused as before. |

The walk left out `firmware-1.2.zip` as a rotated log. A packed log must now have a log's ending, or stand beside its log.

## No second protocol of bases

Documents' bases are written ahead and synced, since a wrong one deletes text. Attachments need none of that: a file is destroyed only if this peer holds its very bytes, listed or in the trash.
We first asked only that the hash be listed, and [that lost a file](bugs/mirror-took-a-listed-hash-for-a-copy.md).
So a record is written without a sync, and a lost one costs a refusal or a second copy. The random test removes them at will.
The old file steps aside before the new one takes its place, and is hashed again there. A swap would leave no moment without a file, but a kill would then leave a last-moment save under a draft's name.

Under `mirror` attachments run beside the documents' looks, under another lock. In one loop a gigabyte would hold up every save, and the bases' lock blocks the thread that both share.

## The page

- An `<img>` cannot send the token, and a token in an address would end up in logs. So bytes are fetched and shown from a `blob:` address, with a type taken from a fixed list of endings.
  A blob has the page's origin, so "open image in a new tab" would run an SVG there. SVGs get a `data:` address, which has no origin.
- The list is polled. Six tabs that each waited on a long poll would use up the browser's connections to the peer.
- A pasted file's link is typed after the upload, since the peer chooses the name. If its author leaves the document first, the file is in the folder with no link.
- The browser shrinks a photograph: it turns it upright by itself, and reads formats that the peer would need decoders for.

## Real handbooks

Each was imported on one peer, read in Chromium on another, and exported there. `diff -r` found no difference, but for hidden files and one `desktop.ini`, which are left out.

| Public handbook | Documents | Attachments | Boxes | Pictures drawn | Links that lead somewhere |
|---|---|---|---|---|---|
| PlanktoScope (MkDocs), looked at while building | 47 | 563 | 194 | 573 | 369 of 387. Its symbolic links to pages outside were left out. |
| Obsidian's help, looked at while building | 189 | 170 | 269 | 273 | 1,810 of 1,819 |
| IOTstack (MkDocs), not seen before | 78 | 73 | 103 | 61 | 249 of 350 at first sight |
| A student's vault (Obsidian), not seen before | 189 | 762 | 1,157 | 755 | 343 of 349 |

IOTstack names its places with `<a name>`, which we dropped: 101 links led to the top of the right page. With that mended, 346 lead to their place.
The vault's formulas stay as their source, [on purpose](handbooks-markdown.md).

## Under load

These ran on a machine with a load of 100 to 300, in a debug build.

| Trial | Result |
|---|---|
| 1 GB through `mirror`, in and out again | The mirror peaked at 20 MB. A log's lines went in meanwhile, the slowest in 1.7 s. |
| Two mirrors, 127 saves of three pictures and 80 kills in 80 s | Both folders ended alike. Of the 29 saves that nobody had saved over, none was lost. |
| The random test of saves, imports, exports, renames and lost records | 300 fresh seeds passed. |

A mirror that is killed between an upload and its record takes the next save for a rival of its own last one, and keeps both.
