"""Where an insert may stand, and when it may be called moved."""

from unittest import TestCase

from .story import ABC, CIRCLE, MISPLACED, report

KNOWN = ABC.shows("abcd", "abc")
FALSE_MOVE = "R5/false-moved"


class Places(TestCase):
    def test_concurrent_inserts_have_one_order(self):
        story = ABC.saves("a", "e1", "a[x]b").saves("b", "e2", "a[y]b")
        story.shows("a", "axybc").shows("b", "ayxbc").breaks(CIRCLE)

    def test_an_edit_that_is_issued_twice_is_not_moved_by_losing_the_neighbour_that_it_had_in_between(self):
        story = ABC.follows("b", "abc").saves("b", "e1", "[x]a").changes("b", [0, 0, "x"], "e1")
        story = story.saves("a", "e2", "[y]a").shows("a", "yxabc")
        at_first = story.reports("b", "e1", "exact", "x", provisional=True)
        for it in at_first.saves("a", "e3", "", "y"), at_first, story.saves("a", "e3", "", "y"):
            it.reports("b", "e1", "moved", "x").breaks(FALSE_MOVE)
        for_good = story.reports("b", "e1", "exact", "x").saves("a", "e3", "", "y")
        for_good.reports("b", "e1", "moved", "x").breaks(FALSE_MOVE, "R6/final-report-changed")

    def test_an_edit_goes_along_with_the_text_of_a_lost_disk_only_if_that_had_reason_to_move(self):
        story = ABC.follows("c", "abc").saves("c", "e1", "a[x]b").changes("c", [1, 0, "x"], "e1")
        story = story.follows("b", "axbc").saves("b", "e2", "ax[y]b").changes("b", [2, 0, "y"], "e2").loses_disk("c")
        story.saves("a", "e3", "", "a").reports("b", "e2", "moved", "y").breaks()
        story.reports("b", "e2", "moved", "y").breaks(FALSE_MOVE)

    def test_a_footing_is_a_character_of_a_checkpoint_that_its_author_held(self):
        def moves(held):
            story = ABC.shows("b", "abc")
            for checkpoint in range(1, 6):
                story = story.has_read("b", checkpoint, held=min(held, checkpoint))
            story = story.follows("b", "abc").saves("b", "e1", "ab[x]c").changes("b", [2, 0, "x"], "e1")
            return story.saves("a", "e2", "", "a").reports("b", "e1", "moved", "x", moved={"by": "footing-gone"})

        moves(held=0).breaks()
        moves(held=5).breaks(FALSE_MOVE)

    def test_what_is_typed_on_from_a_moved_insert_may_pass_a_character_whose_delete_was_refused(self):
        def types_on(story):
            story = story.follows("b", "axbc").saves("b", "e2", "ax[y]b").changes("b", [2, 0, "y"], "e2")
            return story.saves("c", "e3", "", "a")

        def ends(story, text):
            return story.reports("b", "e2", "exact", "y").reports("c", "e3", "refused", "").shows("a", text)

        story = KNOWN.asks("revoke", "c").has_epoch("revoked", "c").saves("b", "e1", "a[x]b")
        in_time = types_on(story).reports("b", "e1", "moved", "x")
        ends(in_time, "xyabc").breaks()
        ends(types_on(story.reports("b", "e1", "moved", "x")), "xyabc").breaks(MISPLACED)
        for without_it in "yaxbc", "yxabc", "ayxbc":
            ends(in_time, without_it).breaks(MISPLACED)

    def test_a_moved_insert_passes_a_kept_character_only_behind_its_anchor(self):
        story = KNOWN.saves("b", "e1", "[xz]").saves("b", "e2", "abx[y]zc").reports("b", "e1", "exact", "xz")
        for along in "abxyzc", "xyzabc", "abcxyz":
            story.reports("b", "e2", "moved", "y").shows("a", along).breaks()
        story.reports("b", "e2", "exact", "y").shows("a", "xyzabc").breaks(MISPLACED)
        for torn_out in "xzabyc", "abycxz", "yabxzc", "yxzabc", "xzyabc", "abxzcy":
            story.reports("b", "e2", "moved", "y").shows("a", torn_out).breaks(MISPLACED)

    def test_the_anchor_of_a_moved_insert_may_be_beyond_the_recorded_characters_if_those_are_deleted(self):
        def ends(deleted, text):
            story = KNOWN.saves("b", "e1", "[x]").follows("b", "xabc").saves("b", "e2", "a[y]bc")
            story = story.changes("b", [2, 0, "y"], "e2").saves("c", "e3", "", deleted)
            return story.lists("b", report("e1", "moved", "x"), report("e2", "moved", "y")).shows("a", text)

        for along in "xybc", "bxyc", "bcxy":
            ends("a", along).breaks()
        for torn_out in "xbyc", "byxc", "bxcy":
            ends("a", torn_out).breaks(MISPLACED)
        ends("c", "abxy").breaks(MISPLACED)

    def test_a_moved_insert_that_passes_goes_all_the_way_to_its_anchor(self):
        # Its author saw no "a" nearby.
        story = KNOWN.saves("b", "e1", "[x]").saves("b", "e2", "bx[y]c").saves("b", "e3", "x[z]")
        story = story.lists("b", report("e1", "exact", "x"), report("e2", "moved", "y"))
        for along in "axybc", "xyabc", "xzyabc", "abcxy":
            story.shows("a", along).breaks()
        story.shows("a", "xaybc").breaks(MISPLACED)

    def test_a_change_of_order_needs_a_true_notice_from_that_peer(self):
        def tells(peer, after):
            story = ABC.saves("a", "e1", "a[x]b").saves("b", "e2", "a[y]b").reports("b", "e2", "exact", "y")
            story = story.follows("c", "axybc").changes("c", [1, 2, "yx"])
            return story.then("reorderings", peer, body=[{"kind": "", "before": ["x", "y"], "after": after}]).settles()

        tells("c", ["y", "x"]).breaks()
        tells("b", ["y", "x"]).breaks("T3/no-notice")
        tells("c", ["x", "y"]).breaks("T3/no-notice", "T3/false-notice")

    def test_a_shortened_notice_tells_only_of_what_stood_between_its_ends(self):
        def tells(passage):
            story = ABC.saves("a", "e1", "a[uvx]b").saves("b", "e2", "a[y]b").reports("b", "e2", "exact", "y")
            story = story.follows("c", "auvxybc").changes("c", [1, 4, "yuvx"])
            notice = {"kind": "", "before": [passage, "y"], "after": ["y", passage]}
            return story.then("reorderings", "c", body=[notice]).settles()

        tells("u…x").breaks()
        tells("p…q").breaks("T3/no-notice")
