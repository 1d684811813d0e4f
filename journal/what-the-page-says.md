# What the page says, and what a key changes

Trying the page as a new user, with no fault injected, found it saying false things and changing the wrong text. The options that were not taken were only reasoned about, unless it says otherwise.

## "Saved"

Firefox 115 lacks `toWellFormed`. The editor drew a key, the session threw, CodeMirror logged that, and the line went on saying "Saved on this laptop".

- A polyfill mends one method. The next exception would do the same.
- Telling the session before drawing does not work: the session may itself change the editor's text.
- **Chosen:** any uncaught error stops the editor and the word "Saved". A script apart from the bundle turns an old browser away, since the bundle may not parse there.

The line also kept "Saved" for the first 250 ms of each key, so as not to flicker. It now lags the other way: "Saving…" comes at once, and stays for 500 ms.

Tried with the real browsers: Firefox 115.14 gets the message, and 119.0 saves typing and ticks.

## Warnings

`status` and the page each made their own from the same fields, and the page had missed `carries_for`. Now the peer writes the sentences, and both print the list.

Wrong guess: that every warning belongs above every page. The tour's ship then said, in each outage, that it might have the only copy of a shore station's last reading. That warning has its own topic now, and the page shows it with the fleet.

## A link's selection

Space deleted a search hit. A cursor with a highlight would still have typed the space into everyone's text, and Ctrl C would have copied nothing. So the selection stays, and the editor is not editable until its user places the cursor.

## Undo of a shared delete

Two people type over "120", and both undo. Each history puts the number back.

- Reviving the old ids would make the two undos one edit. But cleanup may have purged them, and undo must outlive cleanup.
- Deleting any twin when it arrives would also cover two undos that are made apart. But the page cannot tell that from a colleague who has copied a restored line on purpose, and would delete their text silently.
- **Chosen:** the editor notes what others write where its user deleted. Undo puts nothing back if they have written just that text.
- **And** a twin is deleted in one narrow case: a single change of theirs replaces all that they had typed there with it. That is an undo that crossed ours. Both editors delete the second copy, so they agree.
  A bare delete, or a single letter, that both undo while apart still doubles.
- **And** what doubles is a conflict. We guessed that seals alone would see to that. Six kinds of delete were tried on real peers in three ways: all apart, undone apart after meeting, and within a stall too short to notice.
  15 of the 18 doubled, and 5 of those showed no conflict: four in the stall, where both edits pass for live typing, and a last line, which passes for two equal log entries.
  So the page now tells the peer that an edit is an undo. Its seal is published at once, and never allows a twin. That costs one seal for each undo that puts text back. All 15 then showed, but an older wording could be given as an answer and pass for its author's last, so a later seal that says all now holds it back.

## Which markers are shown

`markers` counts what memory and disk still have. Under steady typing that lags cleanup by up to two hours, and it takes in hidden documents: 16 deleted characters showed as 83 markers.
Changing it would have blinded every check that waits for a clean disk. So `markers_in_documents` stands beside it, for `status`, the plot and what a removal frees. An exact count would load every changed document each second,
so one that is not in memory counts in full until all its edits are stable.

## A bookmark after a restart

The browser stored only a token for one run, because [anyone may take a stopped peer's port](bugs/browser-gave-away-the-token.md). So each restart needed a terminal.

It now also keeps an HMAC key that cannot be exported. An impostor's page can use that while it is loaded, but cannot foresee the next run's name. The cost: a page or service worker of the impostor's that stays into the next run gets that run's token without waiting for the user to sign in again.
Before, it had to wait for that, and then got the lasting token.

## Firefox in the tests

Playwright's own Firefox is a patched build that it downloads. Its `moz-firefox` channel drives Debian's. Tried: 1.66.1 and 1.65.2 send `emulation.setMediaFeaturesOverride`, which Firefox 153 lacks, and 1.64.1 works.
A test cannot compose, print or crash a tab there, so those run only in Chromium.

Under `strace`, the tests of restarts connect only to 127.0.0.1 in both browsers. The exception is Chromium's test for an IPv6 route, which connects a UDP socket to a public address. No send to it was seen, in a network that had only loopback.

## The commands' tests, without their fixes

One build had six fixes taken out: curly quotes in search, the warning of `import --replace`, the advice for two files of one name, headers in the count of bytes,
the limit on the monitoring token, and the rule against port 443 of loopback. The test of each failed.

All of `make test`, the demo's tour included, then ran in a network whose default route led nowhere. A firewall rule listed every TCP and UDP packet over IPv4 to that route, and to port 443 of loopback. There was none.
