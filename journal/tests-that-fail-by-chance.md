# Finding the tests that fail by chance

## The problem

CI refused 93a375ff for one test of erasures, which had never failed here. A whole `make test` takes 15 minutes or more, so a commit saw few runs, and a test that fails once in ten mostly passed them.

## What we did

The tests of real peers take only 50 s and under three minutes of processor time. So we ran a copy of them over and over, 32 at once, on a machine with two to eight times more work than cores.

| Code | Runs | With a failure |
|---|--:|--:|
| 93a375ff | 33 | 10 |
| dc04a293, with each test in its own process | 18 | 2 |
| aad24258 | 12 | 2 |

| Test | Cause |
|---|---|
| Two of erasures | [The test's wait](changed-checks/waiting-for-an-erasure.md) read a version that the erasure had just taken. |
| A stale save beside a copy | [The product deleted lines.](bugs/stale-save-passed-for-a-rotation.md) |
| A site's last rule | [The test did not wait.](changed-checks/the-bills-tests-under-load.md) |
| A start that waits | [Tests shared their descriptors.](bugs/tests-held-each-others-files-open.md) |
| A name that has changed hands | [The test looked once](changed-checks/races.md), by reading. |
| A captured crew | [The product's timer ran out too soon.](bugs/captured-crew-did-not-take-turns.md) |

So two of the six were bugs of the product. `promises-short` [found a third](bugs/deleted-follower-is-quiet.md).

## What failed

Running one suspect alone. The budget's test had passed 40 such runs, and then failed 9 of 80 on one core.

## What is left

Of 24 runs at 6796be1f, one failed, [in a restore](bugs/restore-could-not-tell-a-peers-first-second.md).
`promises-short` can still meet [an open bug of order](bugs/stranded-inserts-change-sides-on-a-third-peer.md). `damage-short` once missed its time on a starved machine, which is not traced.
The thin link's test is exact for one commit, but [has no slack](bugs/thin-link-sat-on-its-limit.md) against a change to the protocol.
