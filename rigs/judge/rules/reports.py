"""There is one report for each edit that the fleet lacked, with the right id, document and text, and no other."""

from collections import Counter
from heapq import merge

from ..facts import Edit, Facts
from ..record import NEVER, Json
from ..verdict import Verdict


def check(facts: Facts, verdict: Verdict) -> None:
    record = facts.record
    asides = {(it["peer"], it["id"]): it["request"] for it in record.of("aside")}  # Requests beside the usual load.
    for look in record.of("reports"):
        peer, time, reports = look["peer"], look["t"], look["body"]["new"]
        counts = Counter(key for it in reports for key in (facts.tracers(it["text"]) if it["author"] else [it["id"]]))
        twice = [key for key, count in counts.items() if count > 1 and (key in facts.edits or key in facts.origin)]
        verdict.check("R3", not twice, "two-reports", peer, "at", time, twice)
        for report in reports:
            if report["doc"] == "/names":
                is_right = is_of_a_refused_rename(facts, report["author"] or peer, report)
                verdict.check("R3", is_right, "report-of-no-such-rename", peer, "at", time, report)
            elif report["author"]:
                verdict.check("M9", is_of_dropped_text(facts, report), "dropped-of-another", peer, "at", time, report)
            elif edit := facts.reported_edit(look, report):
                is_right = edit.peer == peer and not edit.is_rejected and is_in(edit, report)
                is_right &= sorted(facts.tracers(report["text"])) == sorted(edit.ins)
                verdict.check("R3", is_right, "report-of-no-such-edit", peer, "at", time, report)
            else:
                is_right = is_of_an_aside(facts, asides, look, report)
                verdict.check("R3", is_right, "report-of-no-such-edit", peer, "at", time, report)
        for edit in filter(None, map(facts.edits.get, look["body"]["gone"])):
            read = max((it["t"] for it in edit.reports if it["t"] < time), default=0)
            verdict.check("R3", record.lost_disk(peer, read, time), "report-vanished", edit, "at", time)
    for peer, reports in facts.last_reports.items() if facts.has_rested else ():
        texts = facts.texts_at_rest(peer) if peer not in facts.roster.out else {}
        for report in reports if facts.roster.out.get(peer) != "retired" else ():  # That one hears no more.
            verdict.check("R6", not report["provisional"], "provisional-at-rest", peer, report)
            if (edit := facts.edits.get(report["id"])) and edit.doc in texts:
                verdict.check("R7", points_at(facts, report, edit, texts[edit.doc]), "stretches", peer, report)


def is_in(edit: Edit, report: Json) -> bool:
    return bool(edit.doc == report["identity" if "\x1f" in edit.doc else "doc"])


def is_of_dropped_text(facts: Facts, report: Json) -> bool:
    """A report of another's edit keeps the text that was dropped because its author is revoked."""
    edits = map(facts.origin.get, facts.tracers(report["text"]))
    is_theirs = all(it and it.peer == report["author"] and is_in(it, report) for it in edits)
    return report["author"] in facts.roster.revoked and report["outcome"] == "refused" and is_theirs


def is_of_a_refused_rename(facts: Facts, author: str, report: Json) -> bool:
    """No other change of a name is reported. Its id is the request's and a suffix, or empty on another peer."""
    id = (report["id"] or "").partition(" #")[0]
    requests = [it["request"] for it in facts.record.of("aside", author) if id in ("", it["id"])]
    endings = tuple(f" {it['to']}" for it in requests if "to" in it)  # "Rename A to B", or "Keep B".
    is_asked = bool(report["text"]) and all(it.endswith(endings) for it in report["text"].splitlines())
    return is_asked and report["outcome"] == "refused" and author in facts.roster.out


def is_of_an_aside(facts: Facts, asides: dict[tuple[str, str], Json], look: Json, report: Json) -> bool:
    peer, id, text = look["peer"], report["id"], report["text"]
    if request := asides.get((peer, id)):
        typed = request.get("text", "") + "".join(it[2] for it in request.get("patches", ()))
        return "version" in request or "deletion" in request or text == typed  # The peer works out what it restores.
    if id:  # The peer itself names the edits by which it restores every document.
        return id.startswith("restore-") and any(it["where"] == "/v1/restore" for it in facts.record.of("call", peer))
    # The client's id went with the disk, and a shipmate had the edit.
    unanswered = (it.ins for it in facts.edits.values() if it.peer == peer and not it.answers)
    is_known = "ids" not in report or facts.tracers(text) in unanswered
    is_known |= any(who == peer and it.get("text") == text for (who, _), it in asides.items())
    return is_known and facts.record.lost_disk(peer, until=look["t"])


def points_at(facts: Facts, report: Json, edit: Edit, text: str) -> bool:
    """Its stretches are exactly what is left of its text, and its position is in them."""
    told = sorted(place for start, end in report["stretches"] for place in range(start, end))
    places = sorted(text.find(it) for it in edit.ins if it in text)
    is_exact = [it for it in told if it >= len(text) or facts.tracers(text[it])] == places
    return is_exact and (not places or report["position"] in told)


def owed(facts: Facts, verdict: Verdict) -> None:
    """A rig may say whom the fleet has gone on without. In a strict run, the cuts and the removals say so too."""
    for absence in facts.record.of("owed") if facts.has_rested else ():
        due = {peer: told_all(facts, peer, absence["t"]) for peer in absence["peers"]}
        for edit in (it for it in saved_during(facts, absence) if not it.changed_nothing and not it.was_hit):
            # A lost disk takes its reports along, but they were due before that if the peer was back by then.
            loss = facts.record.next("disk", edit.peer, edit.t)
            if loss == NEVER or due[edit.peer] < loss:
                verdict.check("R2", edit.last_report if loss == NEVER else edit.reports, "no-report", edit)
    for edit in lasting_edits(facts) if verdict.is_strict else ():
        if lacked_at_removal(facts, edit):
            for promise in "R2", "R3":
                verdict.check(promise, edit.last_report, "no-report", edit)
        elif lacked_at_restore(facts, edit):
            verdict.check("R3", edit.last_report, "no-report-after-restore", edit)


def none_for_members(facts: Facts, verdict: Verdict) -> None:
    """A member that was never removed, on its own sound disk, has no report."""
    troubled = {it.peer for it in facts.roster.exits} | {it["peer"] for it in facts.record.of("disk")}
    held: dict[tuple[str, str], float] = {}  # By peer and document: since when it showed an edit that may have died.
    for edit in (it for it in facts.edits.values() if it.reports or it.peer in troubled):
        for times in [facts.first_shown[it] for it in edit.ins] + [facts.first_gone.get(it, {}) for it in edit.dels]:
            for peer in times.keys() - {edit.peer}:
                held[peer, edit.doc] = min(times[peer], held.get((peer, edit.doc), NEVER))
    for edit in (it for it in lasting_edits(facts) if it.peer not in troubled and not facts.roster.revoked):
        is_beside = edit.reports and held.get((edit.peer, edit.doc), NEVER) < edit.reports[0]["t"]
        verdict.check("T4", not edit.last_report, "beside-a-dead-edit" if is_beside else "member-reported", edit)


def lasting_edits(facts: Facts) -> list[Edit]:
    """Those that changed something, on a disk that a member still had in the last look."""
    members = facts.record.at_rest("status").keys() & facts.roster.members
    saved = (it for it in facts.edits.values() if it.peer in members and it.ids and not it.changed_nothing)
    return [it for it in saved if not facts.record.lost_disk(it.peer, it.t)]


def saved_during(facts: Facts, absence: Json) -> list[Edit]:
    edits = (it for it in facts.edits.values() if it.peer in absence["peers"])
    return [it for it in edits if absence["t0"] < it.t and it.saved < absence["t"]]


def told_all(facts: Facts, peer: str, until: float) -> float:
    """By when a peer that was apart until then was back, cleanup had gone on with it, and its reports had been read."""
    record, due, listed = facts.record, NEVER, 0
    for event in merge(record.between("status", peer, until), record.of("reports", peer), key=lambda it: it["t"]):
        body = event["body"]
        if event["kind"] == "reports":
            listed = len(body["new"])
        else:
            is_back = body["state"] == "member" and body["confirmed"] and not body["stranded"]
            due = body["reports"] if is_back and body["stable"] > record.newest("checkpoint", until) else NEVER
        if listed >= due:
            return float(event["t"])
    return NEVER


def lacked_at_removal(facts: Facts, edit: Edit) -> bool:
    """Whether it was made out of the fleet's reach, by a crew that was all removed before it could be heard."""
    crew, heard = facts.network.crew(edit.peer, edit.t)
    removals = (it for it in facts.roster.removals if it.peer in crew and it.agreed < heard)
    crews = ((it.peer, *facts.network.crew(it.peer, it.asked)) for it in removals)
    return edit.saved < heard and crew == {peer for peer, its, when in crews if when >= heard and its <= crew}


def lacked_at_restore(facts: Facts, edit: Edit) -> bool:
    """Whether it was made out of reach, on a backup that cleanup had passed."""
    record, peer = facts.record, edit.peer
    disk = next((it for it in record.between("disk", peer, -1, edit.t) if it["how"] == "old"), None)
    crew, heard = facts.network.crew(peer, edit.t)
    if not disk or crew != {peer} or edit.saved > heard:
        return False
    stable = max(it["body"]["stable"] for it in record.between("status", peer, -1, disk["t"]))
    has_started_alone = facts.network.crew(peer, record.next("start", None, disk["t"]))[1] >= heard
    return has_started_alone and stable > record.of("backup", peer)[0]["checkpoint"] + 1
