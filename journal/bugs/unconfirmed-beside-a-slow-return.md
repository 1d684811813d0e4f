# A peer that restarts beside a slow return stays unconfirmed, and does not say why

- Class: promise
- State: partly mended
- Found by: an independent tester of [the fix](confirmed-without-a-neighbours-stranded-text.md) that brought it
- Cases: `neighbours.py restart_beside_a_slow_return`, which is expected to fail

**How it showed.** A readmitted ship on 8 kbit/s had one stranded edit, and 900 kB to fetch before it could claim. Its neighbour restarted, and was unconfirmed for 18 minutes. `status` said "Not compared with another member", which was false (W1),
and `import --replace` of an unrelated document was refused.

**Cause.** `confirmed` is one word for all documents, and waits for any stranded text that a neighbour shows.

**Fix.** The sentence is now true of both causes. The wait stays, since the bug that it mends gave a wrong answer. No wait names the ship yet, and `import --replace` could go by `fresh`: neither has been tried.
