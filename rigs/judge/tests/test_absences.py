"""What is owed to and by peers that are cut off."""

from unittest import TestCase

from ..rules.catching_up import lost_disks
from .story import ABC, FOUNDED, report

FALSE_EXACT = "R4/false-exact"


def at_sea(insert, deletes, patch):
    """b is cut off and makes that edit, while a deletes "b" and checkpoints go on."""
    before = ABC.shows("a", "abc").follows("b", "abc")
    story = before.saves("b", "e1", insert, deletes).changes("b", patch, "e1").saves("a", "e2", "", "b")
    return story.shows("a", "ac").has_read("a", 2).has_read("a", 3).then("owed", peers=["b"], t0=before.now)


BEHIND_A, BEHIND_B = at_sea("a[x]bc", "", [1, 0, "x"]), at_sea("ab[x]c", "", [2, 0, "x"])
DELETES_B = at_sea("", "b", [1, 1, ""])


class Absences(TestCase):
    def test_an_edit_is_not_exact_if_its_neighbour_or_its_target_had_gone(self):
        BEHIND_B.reports("b", "e1", "moved", "x").breaks()
        BEHIND_B.reports("b", "e1", "exact", "x").breaks(FALSE_EXACT)
        BEHIND_A.reports("b", "e1", "exact", "x").breaks()
        DELETES_B.reports("b", "e1", "already-gone", "").breaks()
        DELETES_B.reports("b", "e1", "exact", "").breaks(FALSE_EXACT)
        DELETES_B.reports("b", "e1", "moved", "").breaks("R5/false-moved")
        at_sea("", "bc", [1, 2, ""]).reports("b", "e1", "exact", "").breaks()

    def test_an_edit_is_not_unchecked_unless_its_own_side_deleted_its_neighbour(self):
        for story in BEHIND_A, BEHIND_B:
            story.reports("b", "e1", "unchecked", "x").breaks("R5/false-unchecked")

    def test_a_provisional_exact_must_be_corrected_by_the_end(self):
        story = DELETES_B.reports("b", "e1", "exact", "", provisional=True)
        story.reports("b", "e1", "already-gone", "").settles().shows("abcd", "ac").breaks()
        story.reports("b", "e1", "exact", "").settles().shows("abcd", "ac").breaks(FALSE_EXACT)
        story.settles().shows("abcd", "ac").breaks("R6/provisional-at-rest")

    def test_neither_delivery_nor_a_report_waits_for_a_silent_member(self):
        def rests(story, ashore):
            return story.shows("a", ashore).shows("b", "axc").shows("c", "").then("rested-without", "c", t0=story.now)

        rests(BEHIND_B.reports("b", "e1", "moved", "x"), "axc").breaks()
        rests(BEHIND_B.reports("b", "e1", "moved", "x"), "ac").breaks("S6/waits-for-a-member")
        rests(BEHIND_B, "axc").reports("b", "e1", "moved", "x").breaks("S6/waits-for-a-member")

    def test_a_revoked_peer_writes_through_no_shipmate_and_that_one_keeps_the_text(self):
        def keeps(*texts):
            story = writes.shows("b", "abcx").reports("c", "e1", "refused", "x")
            return story.lists("b", *(report(None, "refused", it, author="c") for it in texts)).settles()

        revoked = ABC.asks("revoke", "c").asks("revoke", "c", "answer").has_epoch("revoked", "c")
        writes, deletes = revoked.saves("c", "e1", "c[x]"), revoked.saves("c", "e1", "", "b")
        keeps("x").shows("b", "abc").breaks()
        keeps().shows("b", "abc").breaks("M9/dropped-with-no-report")
        keeps("xa").shows("b", "abc").breaks("M9/dropped-of-another")
        keeps("x", "x").shows("b", "abc").breaks("R3/two-reports")
        writes.settles().shows("b", "abcx").breaks("M9/written-after-revocation")
        deletes.reports("c", "e1", "refused", "").settles().shows("b", "ac").breaks("R5/false-refused")

    def test_a_marker_waits_for_an_absent_member(self):
        ABC.cuts_off("b").shows("a", "abc").saves("a", "e1", "", "b").shows("a", "ac").breaks("C1/marker-went-early")

    def test_a_removed_peer_is_owed_reports(self):
        owed = ABC.has_read("b", 4).then("owed", peers=["a"], t0=0)
        owed.settles().breaks("R2/no-report")
        owed.has_read("a", 4).loses_disk("a").settles().breaks()
        owed.has_read("a", 5).loses_disk("a").settles().breaks("R2/no-report")

    def test_a_report_of_a_rename_needs_one_by_that_peer(self):
        story = ABC.then("aside", "b", id="move", request={"to": "deck/log.md"})
        story = story.asks("revoke", "b").has_epoch("revoked", "b")
        story.reports("b", "move #1", "refused", "Rename log.md to deck/log.md\n", doc="/names").breaks()
        for peer, to in ("c", "deck/log.md"), ("b", "hold/log.md"):
            false = story.reports(peer, "move #1", "refused", f"Rename log.md to {to}\n", doc="/names")
            false.breaks("R3/report-of-no-such-rename")

    def test_nobody_is_removed_unasked(self):
        ABC.has_epoch("removed", "d", by=None).then("ask", what="policy", silent=["d"]).breaks("M1/nobody-asked")
        ABC.then("ask", what="policy", silent=["c"]).has_epoch("removed", "d", by=None).breaks("M1/nobody-asked")
        ABC.then("ask", what="policy", silent=["d"]).has_epoch("removed", "d", by=None).breaks()

    def test_reach_crosses_no_partition(self):
        def apart(peers, reach):
            return FOUNDED.cuts_off(peers).saves("a", "e0", "[abc]").tells("a", True, reach)

        apart("ab", "this-peer").breaks()
        apart("ab", "another-site").breaks("S7/crossed-a-cut")
        apart("ac", "another-site").breaks()
        apart("d", "everyone").breaks("S7/everyone-but")

    def test_an_edit_at_another_site_outlives_its_disk(self):
        ABC.tells("a", True).loses_disk("a").settles().shows("a", "").breaks()
        ABC.tells("a", True, "another-site").loses_disk("a").settles().shows("a", "").breaks("S7/lost")

    def test_a_lone_voter_on_a_copy_records_no_checkpoint(self):
        ABC.has_read("a", 4).has_read("a", 4).then("undecided", "a", t0=0).breaks()
        ABC.has_read("a", 4).has_read("a", 5).then("undecided", "a", t0=0).breaks("F4/a-copy-decided")

    def test_an_empty_disk_owes_only_what_some_disk_still_has(self):
        both = ABC.then("start", "a").then("start", "b").shows("ab", "abc").loses_disk("a")
        assert not both.loses_disk("b").shows("a", "").settles().shows("ab", "").is_broken_by(lost_disks)
        assert both.shows("a", "").loses_disk("b").settles().shows("ab", "").is_broken_by(lost_disks)
        assert both.loses_disk("b").shows("a", "").settles().shows("ab", "abc").is_broken_by(lost_disks)
