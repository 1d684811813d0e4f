# Quick answers from `make check` and `make test`

**The problem.** At d614c6e3 `make test` ran its parts one after another, and took 27 minutes in CI. Most of them wait more than they work: a
real scenario takes 67 s, whatever the machine. The simulated tests rebuilt the node and the daemon, and one sweep in `priority.rs` took 155 s on one core.

## What changed

| Change | Why |
|---|---|
| One `cargo build --workspace --all-targets` serves every part | Each other set of packages has other features, and so is built again. |
| `make` runs the parts side by side, in three stages | See below. |
| The lab's feature `real` holds the node and the daemon | `make fuzz` and a simulated scenario build without them. A second crate would have moved 29,000 lines for the same effect. |
| The sweep runs its cases in parallel | The same cases, with the same limits. |
| `make check` has all simulated tests but five slow modules | |

`cargo nextest` would schedule the Rust tests better, but is one more program to build on a fresh machine, and knows nothing of the browser or the scenarios.

## Why `real-smoke` and `promises-short` failed on a busy machine

The first try ran everything at once, in 185 s, and `real-smoke` failed: markers were left at the end. Starvation and a slow disk were both suspects, so each was
tried alone on d614c6e3's release build, once, with the folders in memory. `strace -f --seccomp-bpf -e inject=fsync,fdatasync:delay_enter=60ms` slowed the syncs.

| Trouble | `real-smoke`, clock ×5 | Its `save_p99` | `promises-short`, clock ×20 |
|---|---|--:|---|
| Two cores, shared with eight busy loops | passes | 0.15 s | |
| Each sync takes 20 ms | passes | 0.9 s | |
| 60 ms | **markers are left** | 2.6 s | passes, in 210 s |
| 150 ms | **markers are left** | 16.6 s | |
| 300 ms | | | **no council is seated in time** |
| All of `make test` at once, on the disk | **markers are left** | 4.1 s | passes |

**It is the disk.** Our guess had been starvation. A scaled clock multiplies each sync, and a commit made three, on the protocol's thread. So 60 ms
became 0.9 s of the scenario's time for every turn of every peer. The fleet was slow and not stuck, but a scenario ends at a fixed time. `promises-short` has more
patience, and fails in the same way later. Its one recorded failure had another message, and was not reproduced.

| Option | |
|---|---|
| More time to settle, or a slower clock | Weakens the tests. |
| Folders in memory | Leaves out the real disk, and `/dev/shm` is small or not executable on some machines. |
| **Run them apart from whatever fills the disk's queue** | Chosen. The build and the lints come before, and the process and browser tests after. It costs about two minutes. |
| **One sync for a commit** | The root, and done for its own sake. |

## Tests that failed by chance

| Test | Cause | Cure |
|---|---|---|
| The bytes on a link | [The product](bugs/late-handshake-counted-for-no-link.md) miscounted after a slow handshake. | Mended. |
| Two that hold a peer's port, and then start the peer | Another test was between `fork` and `exec`, and so had a copy of the socket. It showed at a load of 170. | They wait until the port refuses. |
| A new camp lists the folders | It asked at the moment of its admission, and was truly told that nobody had answered. Its link was probably being opened again. It failed once, and not in 120 more runs. | It waits for an answered list, and demands the same of that. Nobody else has read this. |

Freezing the tests' peers at random, for up to 0.8 s, found neither. At a load of 180 it once failed `markers_that_only_await_a_compaction_are_not_shown_as_kept`, which later failed in a clean clone too.
That test needs steady typing, but typed once for each try of a wait whose pauses grow. If its first seconds were missed, the pauses let every compaction through.
It now types every 5 ms, with the same demand and the same limit. Side by side, 13 of 171 runs of the old test passed 30 s, and none of 233 of the new. A second reader [found it as strict](changed-checks/since-b400a554.md).

## The longest parts, again

| Part | Change | Gain |
|---|---|---|
| Interrupted conversions went through each format in turn. | Each format has its own threads. | 236 s for three formats on a busy machine, where two had taken 250. They seem to wait for the disk. |
| Firefox and the random runs came after all else, for their ports' sake. | One run of all the page's tests shares the ports out. | Two stages, of 76 s together, are gone. |
| Nine rules were each shown to be needed by a search through seeds. That was about three quarters of the simulated tests' 75 core-minutes, and varies with every change. | A kept history is tried first. | Not timed by itself. |

On 32 idle cores with a warm build, at 72b41ff4, `make test` then took 5.3 minutes, and `make check` 1.8.

**What failed:** shrinking each new history in the test. Two had not ended after ten minutes, so a search now leaves its history as it is.
