"""Nothing is reordered, unless it is reported so, and no peer changes an order without a notice."""

from collections import defaultdict
from collections.abc import Iterable
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise

from ..facts import Edit, Facts, View
from ..record import Json
from ..verdict import Verdict
from . import bounds


def one_order(facts: Facts, verdict: Verdict) -> None:
    """A character is *steady* unless it may have been issued again. All texts ever shown, and all that authors meant,
    agree on one order of the steady characters, the deleted ones included. `bounds` holds the others to their places.
    """
    unreported = [it for it in facts.edits.values() if not it.outcomes]
    steady = {character for it in unreported if not bounds.is_untold(it) for character in it.ins}
    bounds.check(facts, steady, verdict)
    if verdict.is_strict:
        steady.update(character for it in unreported if can_be_told(facts, it) for character in it.ins)
    follows: dict[str, dict[str, View | Edit]] = defaultdict(dict)  # What each stood right behind, and where first.
    for view in facts.views:
        text, news = facts.placed(view)
        for character in steady.intersection(news):
            before, _, after = text.partition(character)
            if left := next((it for it in reversed(before) if it in steady), None):
                follows[character].setdefault(left, view)
            if right := next((it for it in after if it in steady), None):
                follows[right].setdefault(character, view)
    for edit in (it for it in facts.edits.values() if not it.is_rejected):
        for meant in as_meant(facts, edit):
            for left, right in pairwise(it for it in meant if it in steady):
                follows[right].setdefault(left, edit)
    try:
        TopologicalSorter(follows).prepare()
        verdict.checked["T3"] += len(follows)
    except CycleError as circle:
        steps = [f"{facts.describe(a)} before, in {follows[b][a]}," for a, b in pairwise(circle.args[1])]
        verdict.breach("T3", "no-one-order", "a circle of", len(steps), *steps[:12])


def as_meant(facts: Facts, edit: Edit) -> list[str]:
    runs = (it["left"] + it["text"] + it["right"] for it in edit.inserts)
    return ["".join(it for it in run if facts.was_there(edit, it)) for run in runs]


def can_be_told(facts: Facts, edit: Edit) -> bool:
    """Whether its author could still say that it has moved. One lost disk, and no other trouble, moves nothing."""
    record, has_lost = facts.record, facts.record.lost_disk(edit.peer, edit.t)
    has_more_trouble = facts.roster.removals or len(record.of("disk")) > 1 or record.was_wrecked(edit.peer)
    return edit.peer not in facts.roster.expelled and not (has_lost and has_more_trouble)


def turned(one: Iterable[str], other: str) -> list[tuple[str, str]]:
    """The neighbours in one text, among the characters of both, that the other has the other way round."""
    places = {character: place for place, character in enumerate(other)}
    return [(a, b) for a, b in pairwise(it for it in one if it in places) if places[a] > places[b]]


def sides(facts: Facts, verdict: Verdict) -> None:
    """Also what is issued again keeps its sides, unless it is called moved: in every text, and as its author saw it."""
    edits = (it for it in facts.edits.values() if can_be_told(facts, it) and not it.outcomes & {"moved", "refused"})
    fixed = {character for it in edits for character in it.ins}
    lasts = defaultdict(str, {it.doc: it.text for it in facts.last_views})

    def compare(one: str, other: str, where: View | Edit, against: str) -> None:
        verdict.checked["T3"] += 1
        for pair in turned(filter(fixed.__contains__, one), other)[:1]:
            origins = [facts.origin[it] for it in pair]
            tag = "changed-sides-" + ("reported-exact" if any(it.outcomes for it in origins) else "unreported")
            tag += "-on-a-bystander" * (isinstance(where, View) and all(it.peer != where.peer for it in origins))
            verdict.breach("T3", tag, facts.describe(pair), "in", where, "against", against)

    for view in facts.views:
        if view.previous and view.is_reordered:
            compare(view.previous.text, view.text, view, "its text before")
        if view.added or view.is_reordered:
            compare(view.text, lasts[view.doc], view, "the last text")
    for edit in (it for it in facts.edits.values() if it.ids and it.ins):
        shown = facts.first_shown[edit.ins[0]].get(edit.peer)
        for meant in as_meant(facts, edit):
            compare(meant, facts.view_before(edit.peer, edit.doc, shown + 1e-9) if shown else "", edit, "its showing")
            compare(meant, lasts[edit.doc], edit, "the last text")
    for it in facts.record.of("passage"):
        if facts.finals[it["doc"]]:
            verdict.check("T5", it["text"] in lasts[it["doc"]], "passage-broken", facts.describe(it["text"]))


def notices(facts: Facts, verdict: Verdict) -> None:
    """Each change of order on a socket has its peer's notice, and each notice has a cause."""
    record = facts.record
    told = {peer: [it for look in record.of("reorderings", peer) for it in look["body"]] for peer in record.sites}
    for peer in told:
        is_damaged = record.of("harm", peer) or record.was_wrecked()
        for it in told[peer]:
            has_cause = is_damaged if it["kind"] == "guessed" else it["before"] != it["after"]
            verdict.check("T3", has_cause and sorted(it["before"]) == sorted(it["after"]), "false-notice", peer, it)
    for view in (it for it in facts.views if it.is_reordered and it.by != "read" and facts.has_rested):
        assert view.previous
        status = record.last("status", view.peer, view.previous.t)
        is_first_release = status and "reorderings" not in status["body"]  # That gave no notices.
        if not is_first_release and not record.lost_disk(view.peer, view.t):
            about = [it for it in told[view.peer] if it.get("doc") in {None, *record.names(view.doc)}]
            for pair in turned(view.previous.text, view.text):
                is_told = any(tells(facts, it, view.previous.text, *pair) for it in about)
                verdict.check("T3", is_told, "no-notice", view, facts.describe(pair), strictly=view.by == "text")


def tells(facts: Facts, notice: Json, text: str, a: str, b: str) -> bool:
    """Whether it has `a` before `b`, as in `text`, and then after it. A guess names no passages."""

    def whole(passage: str) -> str:
        """A long one has lost its middle, which is what the text has between its ends."""
        head, gap, tail = map(facts.tracers, passage.partition("…"))
        start, end = text.find(head[-1:]), text.rfind(tail[:1])
        return head + text[start + len(head[-1:]) : end] + tail if gap and 0 <= start <= end else passage

    before, after = ("".join(map(whole, notice[side])) for side in ("before", "after"))
    return notice["kind"] == "guessed" or 0 <= before.find(a) < before.find(b) and 0 <= after.find(b) < after.find(a)
