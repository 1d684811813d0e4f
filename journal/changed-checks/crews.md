# Checks that changed with the fixes for crews

| Commit | Change | Verdict of a reader who did not write it |
|---|---|---|
| 7c5f2ff9 | The voyages hold all who are in contact to one text, whatever their standing, and to delivery under load (`LATE`). | Stricter. The excuse for a preview is as before. |
| 7c5f2ff9 | The voyages in `make test` tolerated `LATE` as well as `APART`. | No laxer, since `LATE` was new, but it could not fail. Both are tolerated no longer, but see below. |
| 7c5f2ff9 | Two tests in `crews.rs` and `shipmates.rs` expect a member to show a shipmate's stranded edit. | Right: S2 asks for that. The first also checks that the member's own edit stays live and unreported. |
| 7c5f2ff9, a75d1641 | Tests of known issues became ordinary tests, and cases left `open.txt`. | Stricter. |
| | The voyages name a failure `BESIDE A PREVIEW` if a third peer in that place has one. The fuzzer still fails on it, and `make test` tolerates only that. | Laxer than 5d3a5556. Any number of seeds could fail so, by a preview of any document on any peer, also a revoked one, and such a seed was not judged to its end. `make test` tolerates nothing again. |
| | The checker asks no report for an edit that was stranded from birth, if its author was never removed and has its own sound disk. In the simulator it still judges quiet reports for truth, and takes none for one that a removed peer is owed. | Laxer than it had to be. The simulator sees quiet reports and needs no excuse, and it took a quiet `moved` for a report. On real peers nothing asked whether the anchor was still there. Tightened below. |
| | The tests of a link that drops during a preview have three laptops, in every order, and a longer text. | As strict on the texts. But the mate now leaves before it acknowledges, and the case in which it has acknowledged gets no preview, so that has a test of its own. Right. |
| | The simulator asks a report for every edit that was issued again, as before. It may be quiet only if it is `exact` or `already-gone`, of an edit that was stranded from birth and not lacked at a removal. On real peers a bystander's edit needs a report if the fleet had deleted its anchor. | Stricter on both: each new excuse lies inside the old one. The simulator still takes a quiet report from a peer whose disk was put back, so only two scripted tests ask that it be told. |
| | In the voyages a preview excuses only its own document, and is named only if it is on a peer that owes the others its edits. | Stricter. Every document is still compared, and the name now excuses nothing. |
| | A preview may take back a revoked peer's edit that no cut has, also if this peer never withdrew it, since it came with a shipmate's old copy (voyage 771204684). | Laxer, and right. The new excuse is just what the protocol calls void: the peer has read the revocation, and its newest cut has no part of the edit. Every peer must drop that, however it came. A revoked peer's edit that a cut has must still stay. |
