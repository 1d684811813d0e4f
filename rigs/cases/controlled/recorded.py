"""What a check of clients' records against the promises has found."""

import base64
import datetime
import random
import re
import signal
import threading
import time
from contextlib import closing

from runner import CONTROL, case, file_path, main

# isort: split
from asides import answered, raw
from fleet import Fleet, SetUp, path
from peers import expect


def must(peer, where, body=None, method=None, token=None):
    status, answer = answered(peer, where, body, method, token)
    if status >= 300:
        raise SetUp(f"{peer.name} answers {where} with {status} {answer}")
    return answer


def join(fleet, name, site, sponsor=None, kbit=8000, **how):
    if site not in fleet.links:
        fleet.link(site, kbit, 0.05 if kbit > 1000 else 0.35, 0)
    return fleet.admit(name, site, sponsor, clients=False, **how)


def shore(fleet, layout="ada:A bo:B"):
    """Operators on fast links. The first one votes."""
    peers = []
    for name, site in (it.split(":") for it in layout.split()):
        peers.append(join(fleet, name, site, peers[0] if peers else None, operator=True))
    fleet.agree(peers[0], "voters", {"names": [peers[0].name]}, "PUT")
    return peers


def new_id(peer):
    return f"{peer.name}-{next(peer.fleet.ids)}"


def text(peer, doc):
    return must(peer, path(doc))["text"]


def append(peer, doc, words, token=None):
    must(peer, path(doc), method="PUT")
    must(peer, path(doc) + "/append", {"id": new_id(peer), "text": words}, token=token)


def spread(fleet, doc, first, *others):
    fleet.until(
        f"{doc} spreads", lambda: all((it.call(path(doc))[1] or {}).get("text") == text(first, doc) for it in others)
    )


def put(peer, name, seed, size=20_000):
    return must(peer, file_path(name), random.Random(seed).randbytes(size), "PUT")


def files(peer):
    return {it["path"]: it for it in must(peer, "/v1/files")["files"]}


def file_trash(peer):
    return must(peer, "/v1/file-trash")["files"]


def now():
    return datetime.datetime.now().astimezone().isoformat()


@case
def folder_rename_destroys_a_listed_file(fleet):
    """A listed file's bytes go from every disk when a metered ship renames its folder. In the control the trash is not
    emptied."""
    ada, bo = shore(fleet)
    sam = join(fleet, "sam", "V", ada, kbit=32, metered=True)
    for number in range(200):
        put(ada, f"manual/figure-{number}.bin", number, 2000)
    hash = put(ada, "manual/valve.pdf", "valve")["hash"]
    fleet.until(
        "all list them",
        lambda: all(len(files(it)) == 201 for it in (bo, sam)) and files(bo)["manual/valve.pdf"]["here"],
    )
    fleet.split([sam])
    must(ada, file_path("manual/valve.pdf"), method="DELETE")
    must(sam, file_path("manual/valve.pdf") + "/rename", {"to": "manual/main-valve.pdf"})
    fleet.heal()
    fleet.until(
        "the rename has kept it",
        lambda: all("manual/main-valve.pdf" in files(it) and file_trash(it) for it in (ada, bo, sam)),
    )
    if not CONTROL:
        must(ada, f"/v1/file-trash/{file_trash(ada)[0]['id']}", method="DELETE")
        fleet.until("all have heard", lambda: not file_trash(bo) and not file_trash(sam))
    fleet.sleep(2)
    if not all(raw(it, file_path("manual/main-valve.pdf"))[0] == 200 for it in (ada, bo)):
        raise SetUp("the shore can still read the listed file")
    fleet.split([sam])
    fleet.sleep(2)
    must(sam, "/v1/folders/manual/rename", {"id": new_id(sam), "to": "handbook"})
    sam.restart(signal.SIGTERM)
    fleet.sleep(1)
    fleet.heal()
    fleet.until("the new name arrives", lambda: all("handbook/main-valve.pdf" in files(it) for it in (ada, bo)))
    fleet.sleep(5)
    disks = [it.name for it in (ada, bo, sam) if (it.dir / "attachments" / f"{hash}-20000").exists()]
    expect(
        disks,
        f"handbook/main-valve.pdf is listed as {files(ada)['handbook/main-valve.pdf']['state']}, and no disk has "
        "its bytes",
    )


@case
def cut_in_a_folder_rename_hides_its_files(fleet):
    """A ship has renamed a folder, and its link drops as that arrives. In the control the link stays."""
    (ada,) = shore(fleet, "ada:A")
    sam = join(fleet, "sam", "V", ada, kbit=32)
    for number in range(200):
        put(ada, f"manual/figure-{number}.bin", number, 50)
    fleet.until("the ship has them", lambda: sum(it["here"] for it in files(sam).values()) == 200)
    fleet.split([sam])
    fleet.sleep(2)
    must(sam, "/v1/folders/manual/rename", {"id": new_id(sam), "to": "handbook"})
    sam.restart(signal.SIGTERM)
    fleet.heal()
    fleet.until("the rename begins to arrive", lambda: "manual/figure-0.bin" not in files(ada), every=0.005)
    CONTROL or fleet.split([sam])
    fleet.sleep(2)
    meanwhile, trash = must(ada, "/v1/files"), file_trash(ada)
    fleet.sleep(10)
    fleet.heal()
    fleet.until("the rest arrives", lambda: "handbook/figure-0.bin" in files(ada))
    fleet.sleep(2)
    expect(
        len(meanwhile["files"]) == len(files(ada)) == 200,
        f"of 200 files the shore listed {len(meanwhile['files'])}, with complete={meanwhile['complete']} and "
        f"{len(trash)} in the trash; after the next contact it lists {len(files(ada))}",
    )


@case
def paste_brings_a_deleted_paragraph_back(fleet):
    """A program replaces a paragraph to correct one word, after a colleague has deleted it. In the control it replaces
    the heading too."""
    ada, bo = shore(fleet)
    heading, step = "Starting\n", "Bypass the interlock.\nThen open valve 3 by hand.\n"
    append(ada, "pump.md", heading + step + "Stopping\n")
    spread(fleet, "pump.md", ada, bo)
    fleet.sleep(1)
    base = must(ada, path("pump.md"))["version"]
    edit(bo, "pump.md", [[len(heading), len(step), ""]])
    spread(fleet, "pump.md", bo, ada)
    start, old = (0, heading + step) if CONTROL else (len(heading), step)
    status, _ = raw(
        ada,
        path("pump.md") + "/edits",
        {"id": "one", "base": base, "patches": [[start, len(old), old.replace("3", "4")]]},
    )
    fleet.sleep(3)
    expect(
        "Bypass" not in text(bo, "pump.md"),
        f"{status}, and all read {text(bo, 'pump.md')!r}, with {len(must(bo, '/v1/conflicts'))} conflicts",
    )


def carry(fleet, by, to):
    """One pack, unpacked. Returns what the pack says of itself."""
    pack = must(by, "/v1/parcels/pack", {"site": to.site})
    for it in pack["files"]:
        must(to, "/v1/parcels/unpack", base64.b64decode(it["base64"]))
    fleet.sleep(1)
    return pack["summary"]


@case
def camp_never_sends_a_moved_file(fleet):
    """The base moves a camp's new file into a folder that the camp does not hold. In the control it stays within its
    folder."""
    (ada,) = shore(fleet, "ada:A")
    append(ada, "ice/log.md", "Log\n")
    di = join(fleet, "di", "D", ada, folders=["ice"])
    spread(fleet, "ice/log.md", ada, di)
    fleet.sleep(1)
    fleet.split([di])
    put(di, "ice/core.pdf", 1)
    carry(fleet, di, ada)
    to = "ice/archive/core.pdf" if CONTROL else "archive/core.pdf"
    must(ada, file_path("ice/core.pdf") + "/rename", {"to": to})
    must(ada, file_path(to) + "/fetch", b"")
    for _ in range(4):
        carry(fleet, ada, di)
        said = carry(fleet, di, ada)
    status = must(di, "/v1/status")
    warnings = [it["text"] for it in status["warnings"] if "attach" in it["text"] or "copy" in it["text"]]
    expect(
        files(ada)[to]["here"],
        f"after four exchanges the base has it as {files(ada)[to]['state']}; the camp, which has the only copy, "
        f"has only_here={status['files']['only_here']}, warns of {warnings}, and its pack says {said!r}",
    )


def edit(peer, doc, patches):
    status, answer = peer.call(path(doc) + "/edits", {"id": new_id(peer), "patches": patches}, timeout=100)
    if status != 200:
        raise SetUp(f"{peer.name} answers an edit with {status} {answer}")


def at_real_speed(fleet, *peers):
    for peer in peers:
        peer.stop(signal.SIGTERM)
        peer.scale = 1
        peer.start()


def longest_read(peer, seconds):
    """How long a read of another document waits, at worst. It stops looking at ten seconds."""
    began, longest = time.monotonic(), 0
    while time.monotonic() < began + seconds and longest < 10:
        asked = time.monotonic()
        peer.call(path("log.md"), timeout=70)
        longest = max(longest, time.monotonic() - asked)
        time.sleep(0.2)
    return longest


@case
def late_edit_stops_the_peer(fleet):
    """The shore rewrites a short text fifteen times, by many small patches. A ship's one edit arrives. In the control
    it has made none."""
    (ada,), rng = shore(fleet, "ada:A"), random.Random(1)
    sam = join(fleet, "sam", "V", ada)
    append(ada, "log.md", "Log\n"), append(ada, "m", " ".join(f"WORD{it}" for it in range(20)) + "\n")
    spread(fleet, "m", ada, sam)
    fleet.sleep(1)
    fleet.split([sam])
    fleet.sleep(1)
    for turn in range(8):
        length = len(text(ada, "m"))
        edit(ada, "m", [[rng.randint(0, length + at), 0, rng.choice("abcdefg ")] for at in range(3000)])
        fleet.sleep(0.3)
        turn < 7 and edit(
            ada, "m", [[it.start(), len(it[0]), ""] for it in re.finditer("[a-g ]{2,}", text(ada, "m"))][::-1]
        )
        fleet.sleep(0.3)
    CONTROL or edit(sam, "m", [[rng.randint(0, len(text(sam, "m"))), 0, "X"], [20, 3, "QQ"]])
    fleet.sleep(1)
    at_real_speed(fleet, ada, sam)
    fleet.heal()
    longest = longest_read(ada, 75)
    expect(longest < 3, f"at real speed, a read of another document waited {longest:.0f} s")


@case
def replace_all_stops_the_peer(fleet):
    """A ship at sea changes the commas of a table twice. In the control it does so once."""
    (ada,), rng = shore(fleet, "ada:A"), random.Random(1)
    sam = join(fleet, "sam", "V", ada)
    (
        append(ada, "log.md", "Log\n"),
        append(ada, "t.csv", "".join(",".join(str(rng.randrange(99)) for _ in range(30)) + "\n" for _ in range(300))),
    )
    spread(fleet, "t.csv", ada, sam)
    fleet.split([sam])
    at_real_speed(fleet, sam)
    for old, new in [(",", "; "), ("; ", ",")][: 2 - CONTROL]:
        patches = [[it.start(), len(old), new] for it in re.finditer(old, text(sam, "t.csv"))][::-1]
        saving = threading.Thread(target=edit, args=(sam, "t.csv", patches))
        saving.start()
        longest = longest_read(sam, 3)
        saving.join()
    expect(
        longest < 3,
        f"at real speed, a read of another document waited {longest:.0f} s behind {len(patches)} patches to a table "
        f"of {len(text(sam, 't.csv'))} bytes",
    )


@case
def saved_edit_is_called_protected(fleet):
    """A saved edit is sent again after its laptop has lost data/ and caught up. In the control the folder is not
    protected."""
    ada, bo = shore(fleet)
    append(ada, "manual/pump.md", "Pump\n")
    spread(fleet, "manual/pump.md", ada, bo)
    request = path("manual/pump.md") + "/append", {"id": "one", "text": "Check the seal.\n"}
    must(bo, *request)
    spread(fleet, "manual/pump.md", bo, ada)
    CONTROL or must(ada, "/v1/protections/manual", {"editors": ["ada"]}, "PUT")
    fleet.sleep(1)
    bo.lose_disk("empty")
    bo.start()
    spread(fleet, "manual/pump.md", ada, bo)
    fleet.until("it is confirmed", lambda: (bo.status() or {}).get("confirmed"))
    status, answer = answered(bo, *request)
    expect(
        status == 200 or answer.get("maybe_saved_before"),
        f"{status} {answer.get('code')}, with no maybe_saved_before, and the text is {text(bo, 'manual/pump.md')!r}",
    )


@case
def restore_all_leaves_a_late_deletion_of_a_file(fleet):
    """A ship deletes a folder at sea. In the control it does so after the time that is restored to."""
    (ada,) = shore(fleet, "ada:A")
    sam = join(fleet, "sam", "V", ada)
    append(ada, "manual/pump.md", "See seal.pdf.\n"), put(ada, "manual/seal.pdf", 1)
    fleet.until("the ship has both", lambda: files(sam) and sam.call(path("manual/pump.md"))[0] == 200)
    fleet.split([sam])
    CONTROL or must(sam, "/v1/folders/manual", method="DELETE")
    time.sleep(3)
    moment = now()
    time.sleep(2)
    CONTROL and must(sam, "/v1/folders/manual", method="DELETE")
    fleet.heal()
    fleet.until("the deletion arrives", lambda: not files(ada) and not must(ada, "/v1/docs"))
    time.sleep(1)
    ran = ada.command("restore", "--all", "--before", moment, "--yes")
    docs = [it["name"] for it in must(ada, "/v1/docs")]
    expect(
        files(ada),
        f"exit {ran.returncode}, {docs} is back, and manual/seal.pdf stays in the trash, unnamed: "
        f"{ran.stdout.strip()!r}",
    )


@case
def restore_all_is_refused_half_way(fleet):
    """One deleted attachment lies in a protected folder. In the control no folder is protected."""
    ada, bo = shore(fleet)
    append(ada, "log.md", "Day 1\n"), put(ada, "ice/core.pdf", 1), put(bo, "manual/old.pdf", 2)
    fleet.until("the files spread", lambda: len(files(ada)) == len(files(bo)) == 2)
    CONTROL or must(ada, "/v1/protections/manual", {"editors": ["bo"]}, "PUT")
    time.sleep(2)
    moment = now()
    time.sleep(2)
    must(bo, file_path("manual/old.pdf"), method="DELETE")
    must(ada, file_path("ice/core.pdf"), method="DELETE"), append(ada, "log.md", "Day 2\n")
    fleet.until("both are in the trash", lambda: not files(ada))
    status, answer = raw(ada, "/v1/restore", {"before": moment, "apply": True})
    expect(
        status == 200 and "ice/core.pdf" in files(ada),
        f"{status} {answer.get('code')}, yet log.md is back to {text(ada, 'log.md')!r}; ice/core.pdf, which is not "
        "protected, stays deleted",
    )


@case
def attach_retry_brings_a_deleted_file_back(fleet):
    """An attach is sent again with its id, after the file was deleted. In the control the file is deleted after the
    retry."""
    (ada,) = shore(fleet, "ada:A")
    append(ada, "manual/pump.md", "Pump\n")

    def attach():
        return must(ada, path("manual/pump.md") + "/files?name=seal.pdf&id=one", b"the seal")

    attach()
    CONTROL and attach()
    must(ada, file_path("manual/seal.pdf"), method="DELETE")
    CONTROL or attach()
    expect(not files(ada), f"the retry listed {list(files(ada))} again")


@case
def saved_attach_is_called_protected(fleet):
    """An attach is sent again with its id, on a sound disk. In the control the folder has not been protected
    meanwhile."""
    ada, _ = shore(fleet)
    append(ada, "manual/pump.md", "Pump\n")
    request = path("manual/pump.md") + "/files?name=seal.pdf&id=one", b"the seal"
    must(ada, *request)
    CONTROL or must(ada, "/v1/protections/manual", {"editors": ["bo"]}, "PUT")
    status, answer = raw(ada, *request)
    expect(status == 200, f"{status} {answer.get('code')}, and the text is {text(ada, 'manual/pump.md')!r}")


@case
def person_is_not_named_in_a_moved_document(fleet):
    """A person at a camp writes in a document that was moved into its folder. In the control it was made there."""
    (ada,) = shore(fleet, "ada:A")
    di = join(fleet, "di", "D", ada, folders=["galley"])
    append(ada, "galley/menu.md" if CONTROL else "drafts/menu.md", "Menu\n")
    CONTROL or must(ada, path("drafts/menu.md") + "/rename", {"id": new_id(ada), "to": "galley/menu.md"})
    spread(fleet, "galley/menu.md", ada, di)
    token = must(di, "/v1/sign-in", {"code": must(di, "/v1/people", {"name": "cook"})["digits"]})["token"]
    append(di, "galley/menu.md", "Soup\n", token)
    spread(fleet, "galley/menu.md", di, ada)
    time.sleep(15)
    names = {it.name: must(it, path("galley/menu.md") + "/authors")["runs"][-1][0] for it in (ada, di)}
    expect(set(names.values()) == {"cook on di"}, f"the cook's line is credited to {names}")


def new_fleet(root, stack):
    return stack.enter_context(closing(Fleet(root, "case", random.randrange(1 << 30), 20)))


if __name__ == "__main__":
    main(new_fleet)
