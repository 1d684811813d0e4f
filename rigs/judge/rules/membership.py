"""There is one history of the roster, and nothing happens in it that neither an operator nor the policy asked for."""

from itertools import pairwise, product

from ..facts import Facts
from ..record import NEVER, Json
from ..roster import EXITS
from ..verdict import Verdict


def history(facts: Facts, verdict: Verdict) -> None:
    record, roster = facts.record, facts.roster
    for look in record.of("fleet"):
        for entry in look["body"]["history"]:
            first = roster.epochs[entry["epoch"]]
            verdict.check("M5", entry == first, "two-histories", look["peer"], "reads", entry, "and another", first)
    invited = {it["peer"]: it for it in record.of("peer")}  # And not yet out for good.
    for number, entry in sorted(roster.epochs.items()):
        names = set(entry["names"])
        if entry["event"] not in EXITS:
            verdict.check("X2", names <= invited.keys(), "stranger-in-the-history", entry)
        elif entry["event"] == "removed" and entry["by"] is None:
            is_asked = all(roster.policy(it).get("t", NEVER) < roster.seen[number] for it in names)
            verdict.check("M1", is_asked, "nobody-asked", entry)
        else:
            ask = roster.asks.get(entry["reason"], {})
            is_asked = (ask.get("peer"), ask.get("what")) == (entry["by"], EXITS[entry["event"]])
            is_asked = is_asked and names <= set(ask["body"]["names"]) and not ask["body"].get("preview")
            verdict.check("M1", is_asked and invited.get(entry["by"], {}).get("operator"), "nobody-asked", entry)
            invited = {peer: it for peer, it in invited.items() if entry["event"] == "removed" or peer not in names}
    for answer in (it for it in roster.agreed.values() if facts.has_rested and not it["body"].get("preview")):
        # It may have been agreed on an earlier request, which had gone unanswered.
        is_recorded = {it.peer for it in roster.exits}.issuperset(answer["body"]["names"])
        verdict.check("M1", is_recorded, "not-in-the-history", answer)


def undecided(facts: Facts, verdict: Verdict) -> None:
    """A lone voter on a copied disk records neither an epoch nor a checkpoint, and says why."""
    for span in facts.record.of("undecided"):
        statuses = [it["body"] for it in facts.record.between("status", span["peer"], span["t0"], span["t"])]
        ledgers = [(it["epoch"], it["checkpoint"], it["stable"]) for it in statuses]
        verdict.check("F4", all(it <= ledgers[0] for it in ledgers), "a-copy-decided", span, sorted(set(ledgers)))
        agreed = [it for it in facts.record.between("answer", None, span["t0"], span["t"]) if it["status"] == 200]
        stands_still = not agreed and len({it[:2] for it in ledgers}) == 1
        verdict.check("F4", stands_still, "a-copy-decided", span, agreed, strictly=True)
        verdict.check("F4", statuses and statuses[-1]["problem"], "a-copy-says-nothing", span, strictly=True)


def policy(facts: Facts, verdict: Verdict) -> None:
    roster, minute = facts.roster, facts.record.minute
    removals = [it for it in roster.removals if roster.epochs[it.epoch]["by"] is None and roster.policy(it.peer)]
    for it in removals:
        seen, wait = roster.seen[it.epoch], roster.policy(it.peer)["body"]["remove_after_seconds"] / 60 * minute
        # Silence begins with the last news, up to a minute before the cut.
        crew, heard = facts.network.crew(it.peer, max(0, seen - wait + minute))
        verdict.check("M4", heard > seen - minute and not crew & roster.voters(seen), "removed-early", it)
        is_within = len({it.peer for it in removals}) <= len(facts.record.sites) // 4
        verdict.check("M4", is_within, "over-a-quarter", removals)


def motions(facts: Facts, verdict: Verdict) -> None:
    record, roster = facts.record, facts.roster
    for entry in (it for it in roster.epochs.values() if it["event"] in EXITS and it["by"]):
        effects = sum(it["reason"] == entry["reason"] for it in roster.epochs.values())
        tries = sum(it["body"].get("reason") == entry["reason"] for it in record.of("ask"))
        verdict.check("M3", effects <= tries, "motion-twice", entry)
    histories = {peer: it["history"] for peer, it in record.at_rest("fleet").items() if peer in roster.members}
    for answer in (it for it in record.of("answer") if not it["body"].get("preview")):
        body, is_agreed = answer["body"], answer["status"] == 200
        if not record.of("peer", answer["peer"])[0]["operator"]:
            verdict.check("M3", answer["status"] == 403, "no-operator", answer)
        if answer["what"] == "restore":
            verdict.check("M7", not is_agreed or is_council_lost(facts, answer), "living-council-restored", answer)
        elif is_agreed:
            (crew, heard), voters = facts.network.crew(answer["peer"], answer["t0"]), roster.voters(answer["t0"])
            has_majority = heard <= answer["t"] or not voters or 2 * len(crew & voters) > len(voters)
            verdict.check("M6", has_majority, "minority-decided", answer)
        if is_agreed and answer["what"] in EXITS.values() and answer["answer"]["names"]:
            for (peer, entries), who in product(histories.items(), body["names"]):
                until = [it for it in entries if who in it["names"] and it["epoch"] <= answer["answer"]["epoch"]]
                is_there = until[-1]["event"] in EXITS or any(it["reason"] == body["reason"] for it in entries)
                verdict.check("M1", is_there, "not-in-the-history", body, "on", peer)  # It may have been out already.


def is_council_lost(facts: Facts, restoration: Json) -> bool:
    """A disk is gone, most voters are copies, or the only voter has not reached every member since its last start."""
    record, peer, time = facts.record, restoration["peer"], restoration["t0"]
    earlier = [it for it in record.between("answer", None, -1, time) if (it["what"], it["status"]) == ("restore", 200)]
    disks = record.between("disk", None, earlier[-1]["t"] if earlier else -1, time)
    copies, voters = {it["peer"] for it in disks if it["how"] == "old"}, facts.roster.voters(time)
    started, members = record.last("start", peer, time)["t"], record.last("status", peer, time)["body"]["members"]
    waits = voters == {peer} and any(facts.network.arrival(peer, started, it) > time for it in members)
    is_any_gone = any(it["how"] == "gone" for it in record.between("disk", None, -1, time))
    return is_any_gone or 2 * len(copies & voters) > len(voters) or waits


def statuses(facts: Facts, verdict: Verdict) -> None:
    """Nobody leaves a peer's roster without an epoch that says so, and whoever is out is told why."""
    record, exits = facts.record, facts.roster.exits
    for peer in record.sites:
        for before, after in pairwise(record.of("status", peer)):
            old, new = before["body"], after["body"]
            is_overtaken = after["t0"] < before["t"] and new["epoch"] < old["epoch"]  # Two clients asked at once.
            for who in set(old["members"]) - set(new["members"]):
                if not is_overtaken and not record.lost_disk(peer, before["t0"], after["t"]):
                    is_told = any(it.peer == who and old["epoch"] < it.epoch <= new["epoch"] for it in exits)
                    verdict.check("M1", is_told, "silent-removal", who, "left the roster of", peer, "at", after["t"])
    for it in (it for it in record.of("status") if it["body"]["state"] in EXITS):
        verdict.check("M2", (it["body"]["removal"] or {}).get("reason"), "no-reason", it["peer"], "at", it["t"])
    for peer, status in record.at_rest("status").items():
        if peer in facts.roster.expelled or status["state"] in ("retired", "revoked"):
            verdict.check("M2", status["state"] == facts.roster.out.get(peer), "not-told", peer, "is", status["state"])
