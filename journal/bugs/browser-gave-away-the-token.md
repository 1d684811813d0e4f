# A browser gave the lasting token to whatever held the port

- Class: security
- State: partly mended
- Found by: not recorded
- Cases: none
- Test: `nothing that the browser sends or stores while the peer is stopped is of use later` in `web/tests/access.test.ts`

**How it showed.** While the peer was stopped, an open tab sent the token to any user's program on its port, twice a second.

**Cause.** The page stored the token of `api-token`, and sent it with every request.

**Fix.** Each run has a random name, and a token derived from that and the lasting one. The browser stores and sends only
that, and it buys no sign-in code. The lasting token stays in the memory of the tab that signed in, which so outlives
restarts.

**Cost.** After a restart of Driftline, `driftline open` must be run again unless a tab that it opened is still there, not
reloaded. Typing waits meanwhile. The page has one more library, for BLAKE3. [A key that the browser keeps](../what-the-page-says.md#a-bookmark-after-a-restart) has since ended that on loopback.

**Tried.** What remains cannot be mended from within the page, since an origin is only a host and a port. If the user *loads*
a page from the impostor, its script or service worker can stay, and see a later sign-in. An impostor that keeps a connection
open into the next run can relay that run's name, and get its token. It would take TLS with a certificate that the browser
trusts.

Keeping the token out of the browser's storage would not do. In Chromium, an impostor's service worker answered the next sign-in itself, with its tab closed and the
real peer running, so no page or header of ours had any say: see `known issue: a sign-in gets to the peer, though an impostor has left a service worker`.
A new origin for each run would escape that, but drafts belong to their origin, so each restart would strand the typing that waited for it. Lost typing is the worse harm.
On a port below 1024 no other user can be the impostor.

**Independent reading.** Read for lost typing after a restart, with no finding: a signed-out tab keeps its drafts, and says what to run.
`known issue: a page that was loaded from an impostor learns nothing of a later sign-in`, in the same file, now shows what is left.

A second reading found the argument sound for the page. But only some systems, as Linux does, keep ports below 1024 from other users. A port that the service manager holds between runs was not tried.

**Why the rest has no fix.** Each way in leaves the impostor with all that our page has.

- *A script or service worker that it left* runs in our origin. It can read what the page stores, use the keys that it cannot read, and replace the page. No check of ours need ever run.
- *A connection that it kept* lets it pass each request to the real peer, and each answer back. The command line sees that, since the peer's proof covers both ends of the socket (`http/proof.rs`).
  A browser tells a page nothing about its socket, so the page gets the same bytes with and without the relay.

So the impostor must be kept from the origin. That takes a port that only root can give, a certificate that the user installs, or a new origin for each run, which strands typing. An unprivileged program can do only the last.
