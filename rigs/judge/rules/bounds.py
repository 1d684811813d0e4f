"""Each insert stands where its author put it, or, if it is reported as moved, at the nearest place that is left."""

from collections import defaultdict
from dataclasses import dataclass, replace

from ..facts import Edit, Facts, View
from ..record import NEVER, Json
from ..verdict import Verdict


@dataclass
class Bounds:
    """What a character must follow and precede, in any text that has both."""

    after: str
    before: str
    leader: str  # The moved character that it was typed on from, if any.
    passable: str  # The deleted ones that it may pass along with that one.
    anchors: str  # If it is moved: those that it may have been anchored at, and that were issued again themselves.
    own: str = ""  # The last of its own insert before it. Nothing excuses passing those.


def is_untold(edit: Edit) -> bool:
    """Whether it may have been issued again or taken back with nobody left to report it."""
    return edit.is_orphan or edit.may_be_void


def may_have_moved(edit: Edit) -> bool:
    return is_untold(edit) or "moved" in edit.outcomes


def check(facts: Facts, steady: set[str], verdict: Verdict) -> None:
    places = Places(facts, steady)
    bound_by: dict[str, list[str]] = defaultdict(list)
    for character, it in places.bounds.items():
        for other in it.own + it.after + it.before:
            bound_by[other].append(character)
    excused: set[str] = set()  # An excuse rests on third characters, so these are looked at in every text.
    for view in facts.views:
        text, news = facts.placed(view)
        for character in excused.union(news, *(bound_by[it] for it in news)):
            for other in places.passed(text, character):
                if places.may_pass(text, character, other):
                    excused.add(character)
                else:
                    verdict.breach("T3", "between-neighbours", view, "has turned", facts.describe(character + other))


class Places:
    def __init__(self, facts: Facts, steady: set[str]) -> None:
        self.facts, self.steady = facts, steady
        shown, founders = facts.first_shown, facts.record.founders
        self.known_to_all = {it: max(shown[it].get(peer, NEVER) for peer in founders) for it in facts.origin}
        self.orders: dict[tuple[str, str], bool] = {}
        self.bounds: dict[str, Bounds] = {}
        for edit in (it for it in facts.edits.values() if not it.is_rejected):
            for insert in edit.inserts:
                shared, text = self.find_bounds(edit, insert), insert["text"]
                self.bounds |= {it: replace(shared, own=text[max(0, at - 2) : at]) for at, it in enumerate(text)}

    def find_bounds(self, edit: Edit, insert: Json) -> Bounds:
        facts, first = self.facts, insert["text"][0]
        left, right = ("".join(it for it in insert[side] if it in facts.origin) for side in ("left", "right"))
        neighbours, is_moved = left[-1:] + right[:1], "moved" in edit.outcomes
        anchor = edit.made.text.rpartition(first)[0][-1:] if edit.made else ""
        host = facts.origin[left[-1]] if left and right and edit.has_base and not facts.is_deleted(left[-1]) else None
        is_inside_a_passage = host is not None and len(host.inserts) == 1 and neighbours in host.ins

        def binds(it: str) -> bool:
            if may_have_moved(edit):  # It follows the character that it names, wherever that goes.
                is_sure = not facts.is_deleted(it) and not is_untold(facts.origin[it])
                holds_it = (it == anchor or is_inside_a_passage) and is_sure
            else:
                holds_it = it == anchor or not may_have_moved(facts.origin[it])
            # Whoever carries this edit places it by the characters that it has, which may be fewer.
            is_landmark = first in self.steady or self.known_to_all[it] < edit.t and not edit.lost_its_disk
            # A moved edit passes what its carrier knew to be deleted, which another peer may still show.
            stands = facts.was_there(edit, it) and not (is_moved and facts.is_deleted(it))
            return stands and (it in self.steady and is_landmark or it in neighbours and holds_it)

        after, before = ("".join(filter(binds, side)) for side in (left, right))
        leader, told = self.find_leader(edit, left[-1:])
        refusals = ((it, deleter) for it in after + before if it not in neighbours for deleter in facts.deleters[it])
        passable = "".join(it for it, deleter in refusals if "refused" in deleter.outcomes and deleter.t < told)
        return Bounds(after, before, leader, passable, self.find_anchors(edit, left, first) if is_moved else "")

    def find_leader(self, edit: Edit, neighbour: str) -> tuple[str, float]:
        """What was typed on from a moved edit, before its report, goes along. That shows if a delete is taken back."""
        if neighbour not in self.bounds:
            return "", 0
        leader = neighbour if "moved" in self.facts.origin[neighbour].outcomes else self.bounds[neighbour].leader
        told = self.facts.origin[leader].reports[0]["t"] if leader else 0
        return (leader, told) if edit.t < told else ("", 0)

    def find_anchors(self, edit: Edit, left: str, first: str) -> str:
        """It is anchored at the nearest character on its left that is live, so at none beyond one that is kept."""
        facts = self.facts
        if left and all(map(facts.is_deleted, left)) and (time := facts.first_shown[first].get(edit.peer)):
            shown = facts.view_before(edit.peer, edit.doc, time + 1e-9).partition(first)[0]
            left = shown if shown.endswith(left) else left
        kept = max((at for at, it in enumerate(left) if not facts.is_deleted(it)), default=0)
        return "".join(it for it in left[kept:] if it not in self.steady)

    def passed(self, text: str, character: str) -> list[str]:
        before, found, after = text.partition(character)
        if not found or not (bounds := self.bounds.get(character)):
            return []
        return [it for it in bounds.own + bounds.after if it in after] + [it for it in bounds.before if it in before]

    def may_pass(self, text: str, character: str, other: str) -> bool:
        bounds, place, there = self.bounds[character], text.find(character), text.find(other)

        def went_along(it: str) -> bool:
            """Where the text still has the one that it followed, that one is ahead of it, and has passed as well."""
            at = text.find(it)
            return at < 0 or at != there and at < place and (at < there) == (place < there)

        def is_close_behind(anchor: str) -> bool:
            """Only what was put behind the same anchor can come between them, and nothing that was there before it."""
            between, typed = text[text.find(anchor) + 1 : place] if anchor in text else "", self.facts.origin[anchor].t
            return not any(it in bounds.after or it in self.steady and self.known_to_all[it] < typed for it in between)

        def has_passed(anchor: str) -> bool:
            return self.was_ever_shown(anchor, other) if place < there else self.was_ever_shown(other, anchor)

        follows_an_anchor = any(went_along(it) and is_close_behind(it) and has_passed(it) for it in bounds.anchors)
        return other not in bounds.own and (other in bounds.passable and went_along(bounds.leader) or follows_an_anchor)

    def was_ever_shown(self, first: str, second: str) -> bool:
        def has_them(view: View) -> bool:
            return 0 <= view.text.find(first) < view.text.find(second)

        if (first, second) not in self.orders:
            self.orders[first, second] = any(map(has_them, self.facts.views))
        return self.orders[first, second]
