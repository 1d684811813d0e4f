"""What texts and searches must have, also after a lost or damaged disk."""

from unittest import TestCase

from .story import ABC, CIRCLE, LOST, MISPLACED, VANISHED

DENIED = "A5/denies-what-it-shows"


class Texts(TestCase):
    def test_a_peer_may_lag(self):
        story = ABC.shows("b", "").shows("b", "abc").saves("b", "e1", "a[x]c", "b")
        story.shows("a", "abc").shows("a", "axc").breaks()

    def test_a_text_that_all_agree_on_can_be_wrong(self):
        ABC.settles().shows("ab", "abc").breaks()
        ABC.settles().shows("ab", "ac").breaks(LOST, VANISHED)
        ABC.settles().shows("ab", "abcz").breaks("T2/invented")
        ABC.settles().shows("ab", "abcc").breaks("T2/doubled")
        ABC.follows("b", "abc").changes("b", [0, 0, "c"]).breaks("T2/doubled", MISPLACED, CIRCLE)
        ABC.settles().shows("ab", "acb").breaks(MISPLACED, CIRCLE)

    def test_an_edit_must_reach_everyone(self):
        ABC.settles().shows("a", "abc").shows("b", "").breaks("T1/last-texts-differ")

    def test_a_reported_edit_may_be_out_for_a_while_only_on_a_peer_that_is_out_for_good(self):
        story = ABC.reports("a", "e0", "exact", "abc", position=0, stretches=[[0, 3]]).shows("b", "abc")
        story.asks("retire", "b").shows("b", "").shows("b", "abc").breaks()
        story.shows("b", "").shows("b", "abc").breaks(VANISHED)
        story.shows("a", "").breaks(LOST)
        story.settles().shows("b", "").breaks(VANISHED)
        ABC.shows("b", "abc").shows("b", "").shows("b", "abc").breaks(VANISHED)

    def test_deleted_text_stays_away(self):
        story = ABC.saves("a", "e1", "", "b")
        story.shows("b", "ac").shows("b", "abc").breaks("S5/came-back")
        story.follows("b", "abc").changes("b", [1, 1, ""]).changes("b", [1, 0, "b"]).breaks("S5/came-back")

    def test_a_lost_disk_excuses_only_what_nobody_else_had(self):
        ABC.then("start", "b").loses_disk("a").shows("a", "").breaks()
        ABC.then("start", "b").shows("b", "abc").loses_disk("a").shows("a", "").breaks("F3/confirmed-but-old")

    def test_damage_excuses_only_the_edits_that_it_hit_and_only_if_a_loss_is_reported(self):
        story = ABC.saves("a", "e1", "c[x]")
        story.is_damaged("a", "x").shows("a", "abc").owns_up("a").breaks()
        story.is_damaged("a", "x").shows("a", "abc").breaks(LOST)
        story.is_damaged("a").shows("a", "abc").owns_up("a").breaks(LOST)
        story.is_damaged("a", "x").shows("a", "").owns_up("a").breaks(LOST)
        ABC.owns_up("a").breaks("F8/loss-reported")

    def test_shown_is_what_a_read_shows(self):
        ABC.tells("b", False).shows("b", "").breaks()
        ABC.tells("b", True).shows("b", "").breaks(VANISHED)
        ABC.shows("b", "abc").tells("b", False).breaks(DENIED)

    def test_a_damaged_document_shows_nothing_until_it_is_read_again(self):
        flipped = ABC.is_damaged("a")
        damaged = flipped.finds("a", "?", damaged=["log.md"])
        damaged.tells("a", False).breaks()
        flipped.tells("a", False).breaks(DENIED)
        damaged.tells("a", True).tells("a", False).breaks(DENIED)
        damaged.shows("a", "abc").tells("a", False).breaks(DENIED)
        damaged.finds("a", "?").tells("a", False).breaks(DENIED)
        flipped.tells("a", False).is_damaged("a").finds("a", "?", damaged=["log.md"]).breaks(DENIED)

    def test_each_character_has_its_author(self):
        story = ABC.saves("b", "e1", "a[x]b").shows("a", "axbc")
        story.then("authors", "a", body={"version": "axbc", "runs": [["a", 1], ["b", 1], ["a", 2]]}).breaks()
        story.then("authors", "a", body={"version": "axbc", "runs": [["a", 4]]}).breaks("A6/authors")

    def test_a_search_sees_what_a_read_would(self):
        ABC.finds("a", "b", 1, "a", "c").finds("b", "b").breaks()
        ABC.finds("a", "b").breaks("A7/search-misses")
        ABC.saves("a", "e1", "", "c").finds("a", "b", 1, "a", "c").breaks("A7/search-shows")

    def test_a_search_may_miss_only_what_is_dropped_meanwhile(self):
        def misses_while_choosing(folder):
            return ABC.then("choice", "a", chosen=[folder]).then("search", "a", t0=ABC.now, query="b", body=[])

        misses_while_choosing("plans").breaks()
        misses_while_choosing("/").breaks("A7/search-misses")

    def test_a_search_at_rest_is_exact(self):
        at_rest = ABC.settles().shows("a", "abc")
        at_rest.finds("a", "bc", 1, "a", "").finds("a", "cb").breaks()
        at_rest.finds("a", "bc", 0, "a", "").breaks("A7/search")
        at_rest.finds("a", "bc").breaks("A7/search")
        at_rest.finds("a", "cb", 1, "a", "").breaks("A7/search")

    def test_a_damaged_peer_may_lack_others_edits_until_it_is_confirmed_and_never_misplaces_them(self):
        story = ABC.saves("b", "e1", "c[x]").shows("b", "abcx").is_damaged("b").owns_up("b")
        story.shows("b", "x", confirmed=False).breaks()
        story.shows("b", "xabc", confirmed=False).breaks()
        story.shows("b", "x").breaks(VANISHED)
        story.shows("b", "abc", confirmed=False).breaks(LOST)
        story.shows("b", "bacx", confirmed=False).breaks(MISPLACED, CIRCLE)

    def test_a_socket_that_was_opened_during_a_recovery_is_not_excused_after_it(self):
        opened = ABC.is_damaged("b").owns_up("b").follows("b", "abc", confirmed=False).has_read("b", 4)
        opened.changes("b", [0, 3, ""]).breaks()
        opened.saves("a", "e1", "c[x]").changes("b", [3, 0, "x"]).changes("b", [0, 3, ""]).breaks(VANISHED)

    def test_only_a_dropped_folder_is_not_held_and_it_comes_back_whole(self):
        def is_refused(story):
            return story.sends("a", "e1", "", "a").then("reply", id="e1", status=409, body={"code": "not-held"})

        dropped = ABC.then("choice", "a", chosen=["plans"])
        back = dropped.then("choice", "a", chosen=["/"])
        is_refused(ABC).breaks("A3/valid-edit-not-held")
        is_refused(dropped).breaks()
        is_refused(back).breaks("A3/valid-edit-not-held")
        back.shows("a", "").breaks(LOST)
