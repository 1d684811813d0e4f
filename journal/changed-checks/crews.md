# Checks that changed with the fixes for crews

| Commit | Change | Verdict of a reader who did not write it |
|---|---|---|
| 7c5f2ff9 | The voyages hold all who are in contact to one text, whatever their standing, and to delivery under load (`LATE`). | Stricter. The excuse for a preview is as before. |
| 7c5f2ff9 | The voyages in `make test` tolerated `LATE` as well as `APART`. | No laxer, since `LATE` was new, but it could not fail. Both are tolerated no longer, but see below. |
| 7c5f2ff9 | Two tests in `crews.rs` and `shipmates.rs` expect a member to show a shipmate's stranded edit. | Right: S2 asks for that. The first also checks that the member's own edit stays live and unreported. |
| 7c5f2ff9, a75d1641 | Tests of known issues became ordinary tests, and cases left `open.txt`. | Stricter. |
| | The voyages name a failure `BESIDE A PREVIEW` if a third peer in that place has one. The fuzzer still fails on it, and `make test` tolerates only that. | |
| | The checker asks no report for an edit that was stranded from birth, if its author was never removed and has its own sound disk. In the simulator it still judges quiet reports for truth, and takes none for one that a removed peer is owed. | |
| | The tests of a link that drops during a preview have three laptops, in every order, and a longer text. | |
