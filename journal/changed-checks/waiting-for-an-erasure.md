# Waiting for an erasure

`another_operator_forgets_a_secret_at_her_own_word_or_after_a_week_and_keeps_the_versions_since` failed once in CI, and then in 37 of 550 runs under load, always at the same line.

While it waited for an order to arrive, `tells` listed the versions and read each. An order that came between the two requests took a listed version, and the test panicked at `no-such-version`.
That answer is right: an erased version must not be read.

`tells` now asks again after just that answer. It also waits until the order is due, since one that waits for a checkpoint hides the versions as well. Then it demands the expected versions, with no error.
It passed 400 runs, 100 of them with the rest of its module, and 40 of those on a real disk and three cores.

**Second reader's verdict: stricter.** Read, and not run. The old one blamed a right answer. Only `no-such-version` is asked again, and only during the wait. The last reading allows no error, so a version that stays listed and cannot be read still fails, and so does one that comes back once the order is due.
