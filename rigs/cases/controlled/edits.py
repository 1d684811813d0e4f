"""Edits with a base, and what seals cost, on the stories' peers and relay."""

import contextlib
import os
import random
import re
import tempfile
import time
from pathlib import Path

from runner import TRIGGER, case, main, new_id, say

# isort: split
from fleet import Fleet, SetUp, path
from laptop import soon
from peers import expect


class Quiet(Fleet):
    """It keeps no record."""

    def note(self, kind, **fields):
        pass


def until(what, condition, seconds=90, every=0.1):
    if not soon(condition, seconds, every):
        raise SetUp(what)


def must(peer, where, body=None, method=None):
    code, answer = peer.call(where, body, method, timeout=60)
    if code not in (200, 201):
        raise SetUp(f"{peer.name} answered {where} with {code} {answer}")
    return answer


def status(peer):
    code, answer = peer.call("/v1/status")
    return answer if code == 200 else {}


def text(peer, doc):
    """The text, or else the error's code in brackets."""
    code, answer = peer.call(path(doc))
    return answer["text"] if code == 200 else f"[{answer['code'] if code else 'no answer'}]"


def write(peer, doc, words):
    must(peer, path(doc), method="PUT")
    return must(peer, path(doc) + "/append", {"id": new_id(), "text": words})


def edit(peer, doc, *patches):
    return must(peer, path(doc) + "/edits", {"id": new_id(), "patches": patches})


def replace(peer, doc, old, new):
    return edit(peer, doc, (text(peer, doc).index(old), len(old), new))


def conflicts(peer):
    return must(peer, "/v1/conflicts")


def agree(doc, *peers, seconds=60):
    until(f"all show one text of {doc}", lambda: len({text(it, doc) for it in peers}) == 1, seconds)
    return text(peers[0], doc)


def rest(*peers, seconds=90):
    def is_at_rest(it):
        return (
            it.get("state") == "member"
            and it["confirmed"]
            and not it["folders_arriving"]
            and it["held"] == it["checkpoint"]
            and it["reach"] == "everyone"
        )

    until("the peers come to rest", lambda: all(is_at_rest(status(it)) for it in peers), seconds)


def found(fleet, layout, voters=1, **more):
    """Such as "ada:A sam:V". The first `voters` are operators, and are named as the voters."""
    peers = []
    for number, (name, site) in enumerate(it.split(":") for it in layout.split()):
        peers.append(
            fleet.admit(name, site, peers[0] if peers else None, operator=number < voters, clients=False, **more)
        )
    names = sorted(it.name for it in peers[:voters])
    fleet.agree(peers[0], "voters", {"names": names}, "PUT")
    until("the voters sit", lambda: sorted(must(peers[0], "/v1/fleet")["council"]["voters"]) == names)
    return peers


@contextlib.contextmanager
def new_fleet(scale=10, seed=1):
    with contextlib.ExitStack() as stack:
        root = tempfile.mkdtemp() if os.environ.get("KEEP") else stack.enter_context(tempfile.TemporaryDirectory())
        say("in", root)
        fleet = Quiet(root, "core", seed, scale)
        for site in "ABC":
            fleet.link(site, 8000, 0.05, 0)
        for site in "DEV":
            fleet.link(site, 2000, 0.3, 0)
        try:
            yield fleet
        finally:
            fleet.close()


RNG = random.Random(1)
WORDS = ["".join(RNG.choices("abcdefghijklmnop", k=RNG.randint(2, 8))) for _ in range(3000)]


def line(words=9):
    return " ".join(RNG.choices(WORDS, k=words)) + ".\n"


def prose(size):
    return "".join(line() for _ in range(size // 55))


def processor_seconds(peer):
    fields = Path(f"/proc/{peer.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def cost(peer, doc, *patches):
    """The peer's processor time for one edit, so that a busy machine does not count."""
    before = processor_seconds(peer)
    code, answer = peer.call(path(doc) + "/edits", {"id": new_id(), "patches": patches}, timeout=170)
    if code != 200:
        raise SetUp(f"{peer.name} answered {code} {answer}")
    return processor_seconds(peer) - before


def peak_mib(peer):
    return must(peer, "/v1/memory")["peak_heap_bytes"] >> 20


def go_to_sea(fleet, ship):
    """An edit is late after 90 s without the council."""
    fleet.split([ship])
    fleet.sleep(2)


@case
def edit_with_a_base_garbles_a_number_unmarked():
    """Both read "45 psi". One makes it 48, and the other 55, with that base. Control: the first edit has not reached
    the second peer."""
    with new_fleet() as fleet:
        ada, sam = found(fleet, "ada:A sam:V")
        old, seen = "Start\nSet the pump to 45 psi now.\nEnd\n", []
        at, whole = old.index("45"), [6, 28, "Set the pump to 55 psi now.\n"]
        pairs = {"digits": ([at + 1, 1, "8"], [at, 1, "5"]), "line": ([at + 2, 0, "0"], whole)}
        for doc in pairs:
            write(ada, doc, old)
            agree(doc, ada, sam)
        rest(ada, sam)
        if not TRIGGER:
            go_to_sea(fleet, sam)
        for doc, (first, second) in pairs.items():
            base = must(sam, path(doc))["version"]
            edit(ada, doc, first)
            if TRIGGER:
                agree(doc, ada, sam)
            sam.call(path(doc) + "/edits", {"id": new_id(), "base": base, "patches": [second]})
        fleet.heal()
        rest(ada, sam)
        fleet.sleep(2)
        for doc in pairs:
            number = re.search(r"\d+", agree(doc, ada, sam))[0]
            if number not in ("48", "450", "55") and not any(
                it["doc"] == doc for peer in (ada, sam) for it in conflicts(peer)
            ):
                seen.append(number + " psi")
        expect(
            not seen, f"both peers show {' and '.join(seen)}, which nobody wrote, with no conflict two minutes later"
        )


@case
def rolling_log_fills_the_memory():
    """A log keeps its last 100 lines, at 40 edits a second, on the real clock. Control: old lines go 50 at a time, as
    often."""
    with new_fleet(scale=1) as fleet:
        peers = found(fleet, "ada:A bo:B cy:C", voters=3)
        bo, lines = peers[1], [line() for _ in range(100)]
        write(bo, "log", "".join(lines))
        rest(*peers)
        began, stable = time.time(), status(bo)["stable"]
        for count in range(1, 4401):
            patches = [[sum(map(len, lines)), 0, line()]]
            lines.append(patches[0][2])
            if TRIGGER or count % 50 == 0:
                patches.append([0, sum(map(len, lines[:-100])), ""])
                del lines[:-100]
            edit(bo, "log", *patches)
            time.sleep(max(0, began + count / 40 - time.time()))
        now, size = status(bo), len(agree("log", *peers))
        if now["in_contact"] < 3 or now["stable"] <= stable:
            raise SetUp("all are in contact, and cleanup goes on")
        say(peak_mib(bo), "MiB")
        expect(
            peak_mib(bo) < 32,
            f"after 110 s, a text of {size} bytes has taken its author to {peak_mib(bo)} MiB, and a reader to "
            f"{peak_mib(peers[0])}",
        )


@case
def lines_above_a_footer_at_sea_grow_slower():
    """A ship writes 800 lines, one after the other, above the last line. Control: it writes them below that line."""
    with new_fleet() as fleet:
        ada, sam = found(fleet, "ada:A sam:V")
        write(ada, "log", "# Log\nSigned: the master\n")
        agree("log", ada, sam)
        rest(ada, sam)
        go_to_sea(fleet, sam)
        at, costs = 6 if TRIGGER else len(text(sam, "log")), []
        for _ in range(800):
            words = line()
            costs.append(cost(sam, "log", [at, 0, words]))
            at += len(words)
        first, second, last = (round(1000 * sum(costs[it - 20 : it]) / 20) for it in (200, 400, 800))
        say(
            first, second, last, [round(cost(sam, "log", [at + it, 0, key]), 2) for it, key in enumerate("Ice ahead\n")]
        )
        expect(last < 30, f"the 200th line took {first} ms to save, the 400th {second} ms, and the 800th {last} ms")


@case
def deleting_a_text_with_conflicts_takes_gigabytes():
    """Two replace one word in 600 places of a manual of 2 MB, apart. Then one deletes the text. Control: only one
    replaces."""
    with new_fleet() as fleet:
        ada, sam = found(fleet, "ada:A sam:V")
        manual = "".join(prose(3300) + "Set 45 psi here.\n" for _ in range(600))
        write(ada, "manual", manual)
        agree("manual", ada, sam)
        rest(ada, sam)
        go_to_sea(fleet, sam)
        places = [it.start() + 3 for it in re.finditer("45 psi", manual)][::-1]
        for peer, unit in [(ada, "kPa"), (sam, "bar")][: 1 + TRIGGER]:
            edit(peer, "manual", *[[at, 3, unit] for at in places])
        fleet.heal()
        merged = agree("manual", ada, sam)
        until("the conflicts show", lambda: len(conflicts(ada)) == 600 * TRIGGER, every=1)
        before, seconds = peak_mib(ada), cost(ada, "manual", [0, len(merged), ""])
        say(before, peak_mib(ada), seconds)
        expect(
            peak_mib(ada) < 200,
            f"one delete of {len(merged)} characters took the heap from {before} to {peak_mib(ada)} MiB, and "
            f"{seconds:.1f} s",
        )


@case
def settled_conflict_slows_every_later_edit():
    """Two replace a chapter of 500 kB apart, and settle that. A third peer then types two letters. Control: only one
    replaces it."""
    with new_fleet() as fleet:
        fleet.link("V", 20000, 0.05, 0)
        ada, sam, bo = found(fleet, "ada:A sam:V bo:B")
        first, chapter, last = prose(1_000_000), prose(500_000), prose(1_000_000)
        write(ada, "manual", first + chapter + last)
        agree("manual", ada, sam, bo)
        rest(ada, sam, bo)
        go_to_sea(fleet, sam)
        ours, theirs = prose(500_000), prose(500_000)
        for peer, words in [(ada, ours), (sam, theirs)][: 1 + TRIGGER]:
            edit(peer, "manual", [len(first), len(chapter), words])
        fleet.heal()
        agree("manual", ada, sam, bo)
        if TRIGGER:
            until("the conflict shows", lambda: conflicts(ada), every=1)
            fleet.sleep(1)
            must(ada, f"/v1/conflicts/{conflicts(ada)[0]['id']}/settle", {"text": ours})
        agree("manual", ada, sam, bo)
        rest(ada, sam, bo)
        until(
            "no conflict or marker is left",
            lambda: not conflicts(bo) and not status(bo)["markers_in_documents"],
            every=1,
        )
        bo.restart()
        rest(ada, sam, bo)
        seconds = [round(cost(bo, "manual", [len(first) + it, 0, "ab"]), 1) for it in (0, 1000, 2000)]
        say(seconds)
        expect(
            min(seconds) < 0.5,
            f"with no conflict left, after cleanup and a restart, three edits of two letters took {seconds} s",
        )


@case
def replacement_undoes_a_delete():
    """One deletes a line. Another, with an older base, replaces that line. Control: the patch covers the line above
    too."""
    with new_fleet() as fleet:
        ada, sam = found(fleet, "ada:A sam:V")
        step = "Open valve 7 at 700 rpm\n"
        write(ada, "manual", f"Start\n{step}End\n")
        agree("manual", ada, sam)
        rest(ada, sam)
        base = must(sam, path("manual"))["version"]
        replace(ada, "manual", step, "")
        agree("manual", ada, sam)
        new = step.replace("700", "750")
        patch = [6, len(step), new] if TRIGGER else [0, 6 + len(step), "Start\n" + new]
        code, _ = sam.call(path("manual") + "/edits", {"id": new_id(), "base": base, "patches": [patch]})
        fleet.sleep(1.5)
        now = agree("manual", ada, sam)
        expect(
            "valve" not in now,
            f"the answer was {code}, both show {now!r}, and there are {len(conflicts(ada))} conflicts",
        )


@case
def text_with_fffe_cannot_be_replaced():
    """A lone peer replaces a line that has U+FFFE, with no base. Control: it has U+FFFD."""
    with new_fleet() as fleet:
        (ada,) = found(fleet, "ada:A")
        old, new = f"Check the hy{chr(0xFFFE if TRIGGER else 0xFFFD)}draulic pump\n", "Check the hydraulic pump\n"
        write(ada, "manual", old)
        answers = []
        for _ in range(3):
            read = must(ada, path("manual"))
            base = {"base": read["version"]} if answers else {}
            code, answer = ada.call(
                path("manual") + "/edits", {"id": new_id(), "patches": [[0, len(read["text"]), new]], **base}
            )
            answers.append(answer.get("code", code))
        expect(text(ada, "manual") == new, f"with no base, and twice with the newest, the answers were {answers}")


if __name__ == "__main__":
    main()
