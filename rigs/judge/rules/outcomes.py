"""The outcome in each report is true, and only a provisional one changes."""

from collections.abc import Collection
from itertools import pairwise

from ..facts import Edit, Facts
from ..record import Json
from ..verdict import Verdict
from .reports import saved_during

# An edit's footing is the nearest character on its left that was in a checkpoint. From outside, that is sure of what
# its author had shown so many new checkpoints earlier. A strict run has no mishaps that hold a checkpoint up.
SURELY_SETTLED, USUALLY_SETTLED = 4, 2


def check(facts: Facts, verdict: Verdict) -> None:
    judge = Outcomes(facts)
    for edit in (it for it in facts.edits.values() if it.reports):
        final: Json = {}
        for report in edit.reports:
            outcome, time = report["outcome"], report["t"]
            verdict.check("R5", judge.may_be_true(edit, report), f"false-{outcome}", edit, report)
            if final and not facts.record.lost_disk(edit.peer, final["t"], time):
                outcomes = {final["outcome"], outcome}
                is_same = len(outcomes) == 1 or "absent" in outcomes and facts.roster.has_write_off
                is_admitted = final["outcome"] != "exact" or outcome == "refused"
                stays = is_same and not report["provisional"]
                verdict.check("R6", stays, "final-report-changed", edit, final, report, strictly=is_admitted)
            final = final if report["provisional"] else report
        if verdict.is_strict and edit.last_report:
            report = edit.reports[-1]
            verdict.check("R5", judge.is_needed(edit, report), f"needless-{report['outcome']}", edit, report)
            if report["outcome"] == "exact":
                verdict.check("R4", not had_left_the_voters(facts, edit), "false-exact", edit)
    for absence in facts.record.of("owed"):
        refute_exact_by_a_cut(facts, absence, verdict)


class Outcomes:
    def __init__(self, facts: Facts) -> None:
        self.facts = facts
        self.checkpoints: dict[tuple[str, float, float], list[float]] = {}

    def may_be_true(self, edit: Edit, report: Json) -> bool:
        facts, time = self.facts, report["t"]
        match report["outcome"]:
            case "moved":
                reasons = [report["by"]] if report["by"] else ["neighbour-gone", "footing-gone", "changed-sides"]
                return any(self.has_moved(edit, it, time) for it in reasons)
            case "already-gone":
                return any(map(self.was_gone, edit.dels)) or not edit.dels and not edit.ins
            case "unchecked":
                # Its author cannot catch up, or has lost the receipt. Or cleanup has passed a delete of what it names.
                has_passed = facts.record.newest("stable", time) > facts.record.newest("checkpoint", edit.t)
                is_unsure = has_passed and (bool(edit.dels) or self.rests_on_its_own_delete(edit, SURELY_SETTLED))
                return facts.roster.is_expelled(edit.peer, time) or edit.lost_its_disk or is_unsure
            case "absent":
                is_undone = facts.last_text.isdisjoint(edit.ins) or not facts.last_text.isdisjoint(edit.dels)
                return facts.roster.has_write_off and (is_undone or edit.last_report.get("outcome") != "absent")
            case "refused":
                is_given_up = report["cause"] == "give-up" and any(
                    it["args"] == ["give-up", edit.doc] and it["rc"] == 0 for it in facts.record.of("cli")
                )
                return (edit.peer in facts.roster.out or is_given_up) and facts.last_text.isdisjoint(edit.ins)
        return bool(report["outcome"] == "exact")

    def is_needed(self, edit: Edit, report: Json) -> bool:
        """What a strict run demands besides, of the last report."""
        facts, record = self.facts, self.facts.record
        if report["outcome"] == "already-gone":
            authors = (facts.origin[it].peer for it in edit.dels if not self.was_gone(it))
            return not edit.ins and all(it in facts.roster.revoked or record.lost_disk(it) for it in authors)
        if not edit.made or len(patches := edit.made.body["patches"]) != 1 or not patches[0][2]:
            return True
        if report["outcome"] == "unchecked" and edit.peer in facts.roster.members:
            return record.lost_disk(edit.peer, edit.t) or self.rests_on_its_own_delete(edit, USUALLY_SETTLED)
        if report["by"] == "footing-gone" and not record.lost_disk(edit.peer):
            position, _, insert = patches[0]
            near = self.footings(edit, edit.made.raw[:position], USUALLY_SETTLED)
            return any(map(self.is_shaken, near + edit.made.raw[position + len(insert) :][:1]))
        return True

    def is_shaken(self, character: str) -> bool:
        facts, origin = self.facts, self.facts.origin.get(character)
        if not origin or facts.may_be_gone(character) or "moved" in origin.outcomes:
            return True
        return origin.peer in facts.roster.expelled or facts.record.lost_disk(origin.peer)

    def was_gone(self, character: str) -> bool:
        return len(self.facts.deleters[character]) > 1 or self.may_be_gone(character, before=0)

    def may_be_gone(self, character: str, before: float) -> bool:
        """Besides a delete and a revocation, damage or a write-off can take what only lost disks had."""
        facts = self.facts
        is_destroyed = (facts.record.was_wrecked() or facts.roster.has_write_off) and character not in facts.last_text
        return facts.may_be_gone(character, before) or is_destroyed and facts.origin[character].lost_its_disk

    def has_moved(self, edit: Edit, reason: str, time: float) -> bool:
        """Whether the reason that a report gives can be true."""
        if (lefts := self.lead_ins(edit)) is None:
            return reason in ("neighbour-gone", "footing-gone", "changed-sides")
        has_lost_a_neighbour = any(self.may_be_gone(it[-1], time) for it in lefts)
        match reason:
            case "neighbour-gone":  # That may be something that a later patch of the same edit deleted.
                return has_lost_a_neighbour or edit.patches > 1 and any(map(self.was_gone, edit.dels))
            case "footing-gone":
                beyond = "".join(self.footings(edit, it, SURELY_SETTLED)[:-1] for it in lefts)
                return any(self.may_be_gone(it, time) for it in beyond) or edit.patches > 1 and has_lost_a_neighbour
        is_all_filler = bool(lefts) and not edit.ins
        return reason == "changed-sides" and (is_all_filler or any(map(self.was_reordered, edit.ins)))

    def rests_on_its_own_delete(self, edit: Edit, checkpoints: int) -> bool:
        if (lefts := self.lead_ins(edit)) is None:
            return True
        named = "".join(self.footings(edit, it, checkpoints) for it in lefts)
        has_filler = self.facts.tracers(named) != named
        return has_filler or any(deleter.peer == edit.peer for it in named for deleter in self.facts.deleters[it])

    def lead_ins(self, edit: Edit) -> list[str] | None:
        """For each of its inserts, all that stood on its left once it was saved, if that is known."""
        if not edit.made or not edit.ins and not edit.dels and edit.patches > 1:
            return None
        text, patches = edit.made.raw, edit.made.body["patches"]
        if len(patches) == edit.patches == 1:
            starts = [position for position, _, insert in patches if insert]
        else:
            firsts = [it["text"][0] for it in edit.inserts] + [b for a, b in pairwise(edit.ins) if a + b not in text]
            starts = [text.find(it) for it in firsts]
        return [text[:it] for it in starts if it > 0]

    def footings(self, edit: Edit, left: str, checkpoints: int) -> str:
        """The end of `left` that has the footing."""
        facts, rises = self.facts, self.rises(edit)
        settled = facts.view_before(edit.peer, edit.doc, rises[-checkpoints]) if len(rises) >= checkpoints else ""
        for at in reversed(range(len(left))):
            if left[at] not in facts.origin or left[at] in settled and not facts.origin[left[at]].outcomes:
                return left[at:]
        return left

    def rises(self, edit: Edit) -> list[float]:
        """When the disk that it was sent to had first held each checkpoint, as a member with nothing stranded."""
        record, peer = self.facts.record, edit.peer
        key = peer, record.last("status", peer, edit.t).get("t", 0), record.next("disk", peer, edit.t)
        if key not in self.checkpoints:
            losses = record.between("disk", peer, -1, edit.t)
            sound = [(None, 0)] + [
                (it["body"]["held"], it["t"])
                for it in record.between("status", peer, -1, edit.t)
                if it["body"]["state"] == "member"
                and not it["body"]["stranded"]
                and not any(loss["back_to"] < it["t"] < loss["t"] for loss in losses)
            ]
            self.checkpoints[key] = [time for (last, _), (checkpoint, time) in pairwise(sound) if checkpoint != last]
        return self.checkpoints[key]

    def was_reordered(self, character: str) -> bool:
        """Whether any two texts have it on different sides of another."""
        lefts: set[str] = set()
        rights: set[str] = set()
        for view in (it for it in self.facts.views if (it.added or it.is_reordered) and character in it.text):
            before, _, after = view.text.partition(character)
            if not (lefts.isdisjoint(after) and rights.isdisjoint(before)):
                return True
            lefts.update(before)
            rights.update(after)
        return False


def refute_exact_by_a_cut(facts: Facts, absence: Json, verdict: Verdict) -> None:
    """No edit is ever called `exact` for good if what it names had gone ashore two checkpoints before it came home."""
    record, since, crew = facts.record, absence["t0"], absence["peers"]
    statuses = record.between("status", None, since, absence["t"])
    rises = [it["t"] for it in statuses if it["body"]["checkpoint"] > record.newest("checkpoint", it["t"] - 1e-9)]
    if len(rises) < 2:
        return
    absent = {*crew, *facts.roster.revoked, *(it["peer"] for it in record.between("away", None, -1, since))}
    witnesses = {it.peer for it in facts.views if since < it.t < rises[-2]}.intersection(record.founders) - absent

    def lasts(edit: Edit) -> bool:
        return bool(edit.ids) and not (edit.outcomes or edit.lost_its_disk or edit.may_be_void)

    def is_gone(character: str) -> bool:
        deleters = facts.deleters[character]
        if not lasts(facts.origin[character]) or any(it.peer in facts.roster.revoked for it in deleters):
            return False
        return is_gone_ashore(facts, character, list(filter(lasts, deleters)), crew, witnesses, rises[-2])

    for edit in saved_during(facts, absence):
        if edit.reports and (named := names(facts, edit)) and all(map(is_gone, named)):
            is_exact = any(it["outcome"] == "exact" and not it["provisional"] for it in edit.reports)
            verdict.check("R4", not is_exact, "false-exact", edit, "names", facts.describe(named))


def had_left_the_voters(facts: Facts, edit: Edit) -> bool:
    """Whether what it names had gone from every voter, before it could leave its crew."""
    crew, heard = facts.network.crew(edit.peer, edit.t)
    named = edit.made.removed if edit.made and not edit.ins else names(facts, edit)
    if not named or edit.saved > heard or not (voters := facts.roster.voters(heard)) or voters & crew:
        return False
    deleters = {it: [each for each in facts.deleters[it] if each.peer not in facts.roster.revoked] for it in named}
    return all(is_gone_ashore(facts, it, deleters[it], crew, voters, heard) for it in named)


def names(facts: Facts, edit: Edit) -> Collection[str]:
    """All that a plain delete takes, or the neighbour of a single insert that a socket showed."""
    lefts = Outcomes(facts).lead_ins(edit) if edit.patches <= 1 else None
    return facts.origin.keys() & set(lefts[0][-1] if lefts else "" if edit.ins else edit.dels)


def is_gone_ashore(
    facts: Facts, character: str, deleters: list[Edit], crew: Collection[str], witnesses: set[str], time: float
) -> bool:
    """Whether one of these deletes was saved outside the crew by then, and every witness had shown it go."""
    shown, gone = facts.first_shown[character], facts.first_gone.get(character, {})

    def has_seen_it_go(peer: str) -> bool:
        lacks_it = character not in facts.view_before(peer, facts.origin[character].doc, time)
        return gone.get(peer, time) < time or shown.get(peer, time) < time and lacks_it

    return any(it.peer not in crew and it.saved < time for it in deleters) and all(map(has_seen_it_go, witnesses))
