"""A peer catches up before it answers. `continuity` holds a `confirmed` text to what the others had."""

from ..facts import Facts
from ..record import NEVER
from ..verdict import Verdict


def confirmed_alone(facts: Facts, verdict: Verdict) -> None:
    for view in facts.views if len(facts.record.sites) > 1 else ():
        start = facts.record.last("start", view.peer, view.t0) if view.by != "change" else {}
        if start and facts.network.heard_by(view.peer, start["t"], view.t) == {view.peer}:
            verdict.check("F3", not view.body["confirmed"], "confirmed-alone", view)


def is_destroyed(facts: Facts, character: str, time: float) -> bool:
    """Each disk that had shown it was by then emptied or put back to before that, and the fleet rested without it."""
    swaps = [it for it in facts.record.of("disk") if it["how"] in ("empty", "old") and it["t"] < time]
    written = facts.origin[character].t
    are_lost = all(
        any(it["peer"] == holder and it["back_to"] < written and shown < it["t"] for it in swaps)
        for holder, shown in facts.first_shown[character].items()
    )
    return are_lost and facts.has_rested and character not in facts.last_text


def lost_disks(facts: Facts, verdict: Verdict) -> None:
    """With anyone in reach, such a peer gives out no text without what it and another had shown before the loss."""
    record = facts.record
    for loss in record.of("disk"):
        peer, until = loss["peer"], record.next("disk", loss["peer"], loss["t"])
        had = {
            character
            for character, times in facts.first_shown.items()
            if times.get(peer, NEVER) < loss["t"]
            and sum(it < loss["t"] for it in times.values()) > 1
            and facts.origin[character].peer not in facts.roster.revoked
            and not facts.is_deleted(character, loss["t"])
        }
        answers = (it for it in facts.views if it.by == "read" or it.body.get("waits_as_a_read"))
        for view in (it for it in answers if it.peer == peer):
            start = record.last("start", peer, view.t)["t"]
            if not loss["t"] < start < min(until, view.t0):
                continue
            lacks = [it for it in had.difference(view.text) if facts.origin[it].doc == view.doc]
            lacks = [it for it in lacks if not facts.is_deleted(it, view.t) and not is_destroyed(facts, it, view.t)]
            status = record.last("status", peer, view.t0)
            has_contact = status and status["t0"] > start and status["body"]["in_contact"] > 1
            tag = "confirmed-without-what-it-had" if view.body["confirmed"] else "old-answer-though-in-contact"
            holds = not lacks or not (has_contact or view.body["confirmed"])
            verdict.check("F2", holds, tag, view, "on a disk that was", loss["how"], "lacks", facts.describe(lacks))
