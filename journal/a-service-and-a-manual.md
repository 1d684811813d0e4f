# No terminal after joining, and a manual by task

**The problem.** A peer ran only in a terminal, or under a systemd unit that the operator copied from the manual. `cargo install --git` gave a program with no page, and did not say so.
The README had 2,329 words, over half of them known issues, and no page of the 47,000 words was written for a scientist.

## The service

| Option | Why not, or why |
|---|---|
| A system service everywhere | It needs an administrator, and then the folder belongs to another account, so the launcher cannot read the token. |
| **The user's own service, and a system one for root on Linux** | Chosen. On Windows and macOS it starts at log-on, and not before. |
| The crate `service-manager` | Not tried. It has no launchers, and on Windows it wants an administrator or a second program. |

Each system's service is a pure `Plan` of files and commands, so all three are tested on Linux.

Stopping is a request, `POST /v1/stop`, since Windows has no signal for a process without a console, and a process id in a file may be stale. A clean stop is not restarted, so `stop` means the same with a service and without.
`open` starts a stopped peer. That makes the launcher the cure for "the page does not load", and on Windows it is the only thing that restarts a crashed peer.

## The page, for Cargo

| Option | Why not, or why |
|---|---|
| Commit the built page | 700 kB of generated files would conflict in every change to the page. |
| Only warn | Cargo hides the warnings of a crate that it has fetched. |
| **Build it in `build.rs` if it is missing, and pack it into the crate by a link** | Chosen. From git it needs Node.js, and fails with that reason if there is none. A plain checkout only warns, so that the simulator's users need no Node.js. |

## The clients

The Python client opens a connection for each call, since each needs the proof that the port is the peer's. `append` names a run, and keeps one id through every retry.

The TypeScript package is the page's `Session` and `Replica` behind a small interface, without the drafts that the page keeps in the browser.
Its first test hung once in two runs: Node.js 20 fires `error` and no `close` on a socket that fails to connect, so the session never tried again. It had passed only when the peer was back within half a second.

## A trial of the guides, at d8b544b4

A model that had read only the README, the two guides and the pages that they link to ran six real peers on one machine's loopback.

| Task | Result |
|---|---|
| Three laptops on the first release, upgraded with two unsent edits on the ship | Both arrived. One had crossed an `edit` ashore, and showed as a conflict with both wordings right. |
| Settle that in Chromium, at 390 px | One click, and the shore had the chosen text. |
| Empty two documents and trash a third, then `restore --all` | All came back, by the time that `history` printed. |
| A camp's budget, schedule, pause and folders | Worked. A line that was written during a pause, in a folder that was then dropped, reached the shore after `resume`. |
| A reader | Was refused an append, a removal, a settlement and a seat. |
| `import` of one file in 12 forms, such as other line ends | The 11 with text read as the original did, and the empty one gave an empty document. Other encodings were not tried. |

Where it stumbled, and the guides were changed:

- The steps for one laptop came before "name the voters first". Whoever follows a page from the top has upgraded one by then. The fleet's order now comes first.
- `--folders ice,manuals` also drops the guide's own `weather.md`, which is in no folder. The guide now names `/`.
- A visitor who may "change nothing" can pause the whole site's link. The guide now says so.
- `history` knows no document that is in the trash, so it cannot say when a wipe by deletion began.

What it found in the product, none of which loses anything. c9b259cb mended all but the second and the last:

- Dates wrapped on the Link tab.
- A second `folders` within a second said that no peer had answered.
- `not-held` named no remedy, and a reader's `append` said "cannot create".
- `members` did not show who holds only some folders.
- `init` and `join` advised `run`, where the guides say `start`.
- `restore --before` refused the form of time that `ls` prints.
- In mid-upgrade, `status` advised checking the link, below a note that gave the true cause.

Not tried: real links, a working `service install` (the machine had no systemd, which it said), and any system but Linux.
