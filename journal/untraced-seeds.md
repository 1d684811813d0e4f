# Fuzz seeds that are not traced

A change to the protocol gives each seed a new history. So these replay only on their commits, and that they pass later proves nothing.

| Commit | Seed | What failed |
|---|---|---|
| 54b41744 | 1710000846 | A wait for a quorum went on after its advice was followed. |
| 54b41744 | 1710001406 | A peer was still rejoining at the end. |
| 54b41744 | 1720001322, with `--folders` | A join waited with no true reason. |
| Shortly before 9527ebd2 | 781252, with `--folders` | After `restore-council`, the voter read a child no further, as untrusted. That child got no ledger for 10 minutes. |
