"""Attachments and parcels."""

import http.client
import resource
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from runner import TRIGGER, case, file_path, main

# isort: split
from cut_links import Fleet, carry, noise
from laptop import path, soon, until
from peers import expect


def small_disk(fleet, mib):
    def mount(peer):
        peer.dir.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "none", peer.dir], check=True)
        fleet.stack.callback(subprocess.run, ["umount", "-l", peer.dir])

    return mount


def base(fleet, **options):
    """`ada` is the operator, and the only voter."""
    ada = fleet.add("ada", "base", **options)
    ada.write("ice/log", "Day 1.\n")
    ada.write("crew/list", "Ada.\n")
    fleet.seat(ada)
    return ada


def leave(fleet, *sites):
    fleet.rest()
    fleet.split(*sites)


def exchange(one, other, times=1, max_bytes=None):
    for _ in range(times):
        for sender, taker in (one, other), (other, one):
            carry(sender, taker, max_bytes)
            time.sleep(1.5)


def is_on_disk(peer, data):
    return any(it.read_bytes() == data for it in (peer.dir / "attachments").glob(f"*-{len(data)}"))


def append(peer, text):
    return peer.request(path("ice/log") + "/append", {"id": peer.new_id(), "text": text}, None, 30)[0]


@case
def emptying_overtakes_a_move_on_a_thin_link(fleet):
    """No parcels, and all hold every folder. A metered ship has a photo's only original, and is away. Ashore one site
    moves the photo while another deletes it, so it is kept. The trash is emptied. Control: the ship stays linked."""
    ada, original = base(fleet), noise(500_000)
    bo = fleet.add("bo", "office")
    sam = fleet.add("sam", "ship", "--metered", "--up-kbit", 32, "--down-kbit", 32)
    sam.put("ice/mast.jpg", noise(5000), "?original=" + sam.must("POST", "/v1/uploads", original)["hash"])
    until("the photo is ashore", lambda: bo.state_of("ice/mast.jpg") == "here", 60)
    if TRIGGER:
        sam.stop()
    for number in range(300):
        ada.put(f"archive/{number}.bin", noise(100, number))
    fleet.split([bo])
    bo.cli("mv", "ice/mast.jpg", "archive/mast.jpg")
    ada.cli("rm", "ice/mast.jpg")
    fleet.split()
    until("it is kept", lambda: "archive/mast.jpg" in ada.files(), 60)
    ada.cli("trash", "empty", "--yes")
    time.sleep(25)
    if TRIGGER:
        sam.start()
    until("the ship has caught up", lambda: "archive/mast.jpg" in sam.files() and not sam.trash(), 80)
    time.sleep(3)
    state = ada.files()["archive/mast.jpg"]["original"]["state"]
    expect(
        any(is_on_disk(it, original) for it in fleet.peers),
        f"no disk has the original of archive/mast.jpg; the base calls it {state}",
    )


@case
def emptied_duplicate_takes_the_only_copy(fleet):
    """Both rename the camp's scan, so it is listed twice. The base deletes the spare name. Control: the camp holds
    all."""
    ada, scan = base(fleet), noise(100_000)
    sam = fleet.add("sam", "camp", *["--folders", "ice"] * TRIGGER)
    leave(fleet, [sam])
    sam.put("ice/scan.bin", scan)
    exchange(sam, ada)
    ada.cli("mv", "ice/scan.bin", "archive/core-17.bin")
    sam.cli("mv", "ice/scan.bin", "ice/core-17.bin")
    exchange(sam, ada)
    ada.cli("rm", "ice/core-17.bin")
    ada.cli("trash", "empty", "--yes")
    exchange(ada, sam)
    fleet.split()
    has_come = soon(lambda: ada.bytes_of("archive/core-17.bin") == scan, 60)
    holders = [it.name for it in fleet.peers if is_on_disk(it, scan)]
    expect(
        has_come,
        f"archive/core-17.bin is {ada.state_of('archive/core-17.bin')} with the link up; disks with it: {holders}",
    )


@case
def emptied_trash_takes_a_kept_photos_original(fleet):
    """No parcels. The base moves a metered camp's photo while the camp deletes it, so it is kept. Control: the camp
    holds all."""
    ada, original = base(fleet), noise(500_000)
    sam = fleet.add("sam", "camp", "--metered", *["--folders", "ice"] * TRIGGER)
    sam.put("ice/mast.jpg", noise(50_000), "?original=" + sam.must("POST", "/v1/uploads", original)["hash"])
    until("the photo is ashore", lambda: ada.state_of("ice/mast.jpg") == "here", 60)
    fleet.split([sam])
    ada.cli("mv", "ice/mast.jpg", "archive/mast.jpg")
    sam.cli("rm", "ice/mast.jpg")
    fleet.split()
    until("they have met", ada.trash, 90)
    ada.cli("trash", "empty", "--yes")
    until("the camp has heard", lambda: not sam.trash(), 60)
    time.sleep(3)
    photo = ada.files()["archive/mast.jpg"]
    said = f"it is called {photo['original']['state']}, and emptied_by is {photo.get('emptied_by')}"
    expect(any(is_on_disk(it, original) for it in fleet.peers), f"no disk has the original of archive/mast.jpg; {said}")


@case
def lost_mail_and_an_emptying_take_the_only_copy(fleet):
    """The camp holds every folder. The mail with one folder's list is late. Control: the whole pack comes at once."""
    ada, scan = base(fleet), noise(100_000)
    bo, sam = fleet.add("bo", "office"), fleet.add("sam", "camp")
    leave(fleet, [sam])
    sam.put("ice/scan.bin", scan)
    exchange(sam, ada)
    until("the office lists it", bo.files, 20)
    fleet.split([sam], [bo])
    bo.cli("mv", "ice/scan.bin", "archive/scan.bin")
    ada.cli("rm", "ice/scan.bin")
    fleet.split([sam])
    until("it is kept", lambda: "archive/scan.bin" in ada.files(), 60)
    ada.cli("trash", "empty", "--yes")
    for number in range(40):
        ada.put(f"archive/{number}.bin", noise(100, number))
    mails, _ = ada.pack("camp", 1500)
    sam.unpack(mails[-1:] if TRIGGER else mails)
    time.sleep(2)
    sam.unpack(mails)
    until("the camp lists it", lambda: "archive/scan.bin" in sam.files(), 10)
    said = f"archive/scan.bin is {sam.state_of('archive/scan.bin')} on its author, and on no disk"
    expect(any(is_on_disk(it, scan) for it in fleet.peers), said)


@case
def late_mail_brings_a_deleted_file_back(fleet):
    """The base moves the camp's file and deletes it. Part of the pack is seven minutes late. Control: none is late."""
    fleet.scale = 10
    ada = base(fleet)
    sam = fleet.add("sam", "camp")
    leave(fleet, [sam])
    sam.put("ice/scan.bin", noise(1000))
    exchange(sam, ada, 2)
    ada.cli("mv", "ice/scan.bin", "archive/scan.bin")
    ada.cli("rm", "archive/scan.bin")
    for number in range(40):
        ada.put(f"archive/{number}.bin", noise(100, number))
    mails, _ = ada.pack("camp", 1500)
    sam.unpack(mails[-1:] if TRIGGER else mails)
    listing = sam.call("/v1/files")
    time.sleep(42)
    sam.unpack(mails)
    exchange(sam, ada)
    meanwhile = f"meanwhile the camp listed {len(listing['files'])} of 40 files, with complete={listing['complete']}"
    expect("ice/scan.bin" not in ada.files(), f"the deleted ice/scan.bin is listed again at the base; {meanwhile}")


@case
def restore_all_leaves_attachments_wiped_at_sea(fleet):
    """The base goes back to just before a ship's wipe reached it. Control: the ship is linked when it wipes."""
    ada, bo = base(fleet), fleet.add("bo", "ship")
    ada.write("manual/pump.md", "![](seal.bin)\n")
    ada.put("manual/seal.bin", noise(1000))
    until("the ship has it", lambda: bo.state_of("manual/seal.bin") == "here", 20)
    leave(fleet, [bo])
    if TRIGGER:
        bo.cli("rm", "-r", "manual")
    time.sleep(4)
    moment, before = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), list(ada.files())
    time.sleep(3)
    fleet.split()
    if not TRIGGER:
        bo.cli("rm", "-r", "manual")
    until("the wipe has come", lambda: ada.trash() and "manual/pump.md" not in ada.documents(), 60)
    time.sleep(3)
    ada.cli("restore", "--all", "--before", moment, "--yes")
    until("the document is back", lambda: "manual/pump.md" in ada.documents(), 5)
    expect(
        list(ada.files()) == before,
        f"exit 0 and the document is back, but the attachments are {list(ada.files())}, not {before}",
    )


@case
def replaced_and_renamed_file_leaves_the_old_one(fleet):
    """A ship replaces a file and renames it, while the base renames the folder. Control: the ship only replaces it."""
    ada, bo, old = base(fleet), fleet.add("bo", "ship"), noise(5000)
    ada.put("m/parts.pdf", old)
    until("the ship has it", lambda: bo.state_of("m/parts.pdf") == "here", 20)
    leave(fleet, [bo])
    ada.cli("mv", "m", "manual")
    bo.replace("m/parts.pdf", noise(5001))
    if TRIGGER:
        bo.cli("mv", "m/parts.pdf", "m/parts-rev2.pdf")
    fleet.split()
    until(
        "the new one has followed",
        lambda: any(it["size"] == 5001 for at, it in ada.files().items() if "manual/" in at),
        90,
    )
    time.sleep(30)
    notes = [it for it in ada.warnings() if "parts" in it or "attachment" in it]
    expect(
        ada.bytes_of("manual/parts.pdf") != old,
        f"manual/parts.pdf still gives the replaced bytes; all: {list(ada.files())}; notes: {notes}",
    )


@case
def file_deleted_at_sea_comes_back_unannounced(fleet):
    """A ship deletes a document and a file, while the base renames their folder. Control: the base does not."""
    ada, bo = base(fleet), fleet.add("bo", "ship")
    ada.write("m/wrong.md", "Wrong.\n")
    ada.put("m/wrong.pdf", noise(5000))
    until("the ship has it", lambda: bo.state_of("m/wrong.pdf") == "here", 20)
    leave(fleet, [bo])
    if TRIGGER:
        ada.cli("mv", "m", "manual")
    bo.cli("rm", "m/wrong.md", "m/wrong.pdf")
    fleet.split()
    until("they have met", ada.trash, 60)
    time.sleep(30)
    told = bo.cli("collisions") + bo.cli("status")
    is_told = "wrong.pdf" in told or any("attachment" in it for it in bo.warnings())
    expect(
        not bo.files() or is_told,
        f"{list(bo.files())} is back with no word; the document is told of: {'wrong.md' in told}",
    )


@case
def reach_counts_a_copy_that_was_emptied(fleet):
    """The base empties a file while its author renames it. Control: the base only deletes it."""
    ada, scan = base(fleet), noise(50_000)
    sam = fleet.add("sam", "camp")
    sam.put("ice/scan.bin", scan)
    until("it is ashore", lambda: sam.files()["ice/scan.bin"]["reach"] == "another-site", 30)
    leave(fleet, [sam])
    ada.cli("rm", "ice/scan.bin")
    if TRIGGER:
        ada.cli("trash", "empty", "--yes")
    sam.cli("mv", "ice/scan.bin", "ice/core-17.bin")
    exchange(ada, sam, 2)
    reach, count = sam.files()["ice/core-17.bin"]["reach"], sam.status()["files"]["only_here"]
    expect(
        reach != "another-site" or is_on_disk(ada, scan),
        f"only its author has it, yet reach={reach} and only_here={count}",
    )


@case
def moved_file_is_stuck_and_unwarned_on_its_author(fleet):
    """The base files the camp's scan in another folder, and asks for it. Control: the camp holds all."""
    ada, scan = base(fleet), noise(100_000)
    sam = fleet.add("sam", "camp", *["--folders", "ice"] * TRIGGER)
    leave(fleet, [sam])
    sam.put("ice/scan.bin", scan)
    exchange(sam, ada)
    ada.cli("mv", "ice/scan.bin", "archive/scan.bin")
    ada.fetch("archive/scan.bin")
    exchange(ada, sam, 4)
    count = sam.status()["files"]["only_here"]
    expect(
        ada.bytes_of("archive/scan.bin") == scan, f"not come in 4 exchanges, and its only holder says only_here={count}"
    )


@case
def retried_attach_undoes_a_delete(fleet):
    """A client repeats an attach with its id, after the file was deleted. Control: it does not."""
    ada, where = base(fleet), path("ice/log") + "/files?name=scan.bin&id=first"
    ada.must("POST", where, noise(1000))
    ada.cli("rm", "ice/scan.bin")
    if TRIGGER:
        ada.must("POST", where, noise(1000))
    expect(not ada.files(), f"the retry has added {list(ada.files())} again")


def fetch_by_parcel(fleet, ada, sam, tight):
    """The camp asks for 60 MiB, and three exchanges follow. Control: it does not ask."""
    leave(fleet, [sam])
    ada.put("ice/radar.bin", noise(60 << 20))
    exchange(ada, sam)
    if TRIGGER:
        sam.fetch("ice/radar.bin")
    free, failures = shutil.disk_usage(tight.dir).free >> 20, 0
    for _ in range(3):
        for sender, taker in (sam, ada), (ada, sam):
            sender.cli("pack", "--for", taker.site, fleet.root / "stick")
            failures += taker.command("unpack", fleet.root / "stick").returncode != 0
            shutil.rmtree(fleet.root / "stick")
    tight.stop()
    tight.start()
    is_saved = soon(lambda: append(tight, "Day 2.\n") == 200, 20, 2)
    disk = f"{tight.name}'s free disk fell from {free} to {shutil.disk_usage(tight.dir).free >> 20} MiB"
    expect(
        is_saved, f"{disk}; edits get {append(tight, 'Day 2.')} also after a restart; {failures} unpacks were refused"
    )


@case
def fetch_by_parcel_jams_the_camp(fleet):
    ada = base(fleet)
    sam = fleet.add("sam", "camp", before_start=small_disk(fleet, 68))
    fetch_by_parcel(fleet, ada, sam, sam)


@case
def fetch_by_parcel_jams_the_base(fleet):
    ada = base(fleet, before_start=small_disk(fleet, 130))
    fetch_by_parcel(fleet, ada, fleet.add("sam", "camp"), ada)


@case
def laptop_with_fewer_folders_drops_its_shipmates_edits(fleet):
    """sam does the camp's post, and holds only `ice`. tim runs beside it, and holds all. Control: sam holds all."""
    ada, tim = base(fleet), fleet.add("tim", "camp")
    sam = fleet.add("sam", "camp", *["--folders", "ice"] * TRIGGER)
    leave(fleet, [sam, tim])
    tim.write("crew/list", "Tim is ill.\n")
    ada.write("crew/list", "Bo flies in.\n")
    time.sleep(20)
    exchange(sam, ada, 4)
    _, summary = sam.pack("base")
    texts = [it.text("crew/list") for it in (ada, tim)]
    expect(
        texts[0] == texts[1], f"after 4 exchanges the base has {texts[0]!r} and tim {texts[1]!r}; sam says: {summary}"
    )


@case
def renamed_folder_never_comes_by_parcel(fleet):
    """The base renames the folder that the camp has chosen. Control: it keeps its name."""
    ada = base(fleet)
    ada.put("ice/map.bin", noise(1000))
    sam = fleet.add("sam", "camp", "--folders", "ice")
    until("the camp has the file", lambda: sam.state_of("ice/map.bin") == "here", 20)
    leave(fleet, [sam])
    folder = "ice-2027" if TRIGGER else "ice"
    if TRIGGER:
        ada.cli("mv", "ice", folder)
    ada.write(f"{folder}/orders", "Fuel drop at noon.\n")
    exchange(ada, sam, 5)
    seen = {
        "read the new document": sam.raw("GET", path(f"{folder}/orders"))[0],
        "read the file that it had": sam.raw("GET", file_path(f"{folder}/map.bin"))[0],
        "create a document": sam.request(path(f"{folder}/day-2"), None, "PUT", 30)[0],
        "add a file": sam.raw("PUT", file_path(f"{folder}/core.bin"), b"core")[0],
    }
    expect(max(seen.values()) < 300, f"after 5 exchanges the camp gets {seen}")


@case
def moved_document_never_comes_by_parcel(fleet):
    """The base moves a document into the camp's folder. Control: it makes a new one there."""
    ada = base(fleet)
    sam = fleet.add("sam", "camp", "--folders", "ice")
    leave(fleet, [sam])
    if TRIGGER:
        ada.cli("mv", "crew/list", "ice/list")
    else:
        ada.write("ice/list", "Ada.\n")
    exchange(ada, sam, 5)
    status, _ = sam.raw("GET", path("ice/list"))
    expect(status == 200, f"after 5 exchanges ice/list gets {status}; the base says: {ada.pack('camp')[1]}")


@case
def one_unpacks_and_another_packs(fleet):
    """At the camp sam unpacks and tim packs. The camp asks for five files in turn. Control: tim does both."""
    ada = base(fleet)
    tim, sam = fleet.add("tim", "camp"), fleet.add("sam", "camp")
    leave(fleet, [sam, tim])
    taker = sam if TRIGGER else tim
    for number in range(5):
        ada.put(name := f"ice/{number}.bin", noise(100_000, number))
        carry(ada, taker, 30_000)
        until("tim lists it", lambda name=name: name in tim.files(), 10)
        tim.fetch(name)
        for _ in range(3):
            carry(tim, ada, 30_000)
            size, summary, _ = carry(ada, taker, 30_000)
            time.sleep(1.5)
    state = tim.state_of("ice/4.bin")
    expect(
        state == "here" and size < 10_000, f"the fifth file is {state}, and each pack repeats the first four: {summary}"
    )


@case
def old_disk_stays_behind_if_the_base_shares_the_post(fleet):
    """At the base di packs and ada unpacks. The camp is put back from a backup. Control: ada does both."""
    fleet.scale = 5
    ada = base(fleet)
    di, sam = fleet.add("di", "base"), fleet.add("sam", "camp")
    leave(fleet, [sam])
    sam.stop()
    shutil.copytree(sam.dir, fleet.root / "backup")
    sam.start()
    for day in range(10):
        if day == 4:
            sam.stop()
            shutil.rmtree(sam.dir)
            shutil.copytree(fleet.root / "backup", sam.dir)
            sam.start()
        ada.write("ice/log", f"Day {day + 2}.\n")
        time.sleep(2)
        *_, said = carry(di if TRIGGER else ada, sam)
        time.sleep(1)
        carry(sam, ada)
        time.sleep(2)
    expect(
        sam.text("ice/log") == ada.text("ice/log"),
        f"6 exchanges later the camp has {sam.text('ice/log')!r}: {said[-1]}",
    )


@case
def full_hub_stops_a_file_for_everyone(fleet):
    """The tree's root has 100 MiB free, and a ship adds 50 MiB. Control: the root has room."""
    ada = fleet.add("ada", "base", before_start=small_disk(fleet, 100 if TRIGGER else 200))
    bo, cy, di = fleet.add("bo", "ship"), fleet.add("cy", "station"), fleet.add("di", "base")
    fleet.rest()
    bo.put("ice/radar.bin", noise(50 << 20))
    has_come = soon(lambda: cy.state_of("ice/radar.bin") == di.state_of("ice/radar.bin") == "here", 100, 1)
    seen = {it.name: (it.state_of("ice/radar.bin"), it.files()["ice/radar.bin"]["received"]) for it in (ada, cy, di)}
    expect(has_come, f"all are in contact, and after 100 s: {seen}")


@case
def one_failed_open_hides_the_only_copy(fleet):
    """The peer is out of descriptors during one read. Control: it is not."""
    fleet.scale = 5
    ada, bo, scan = base(fleet), fleet.add("bo", "ship"), noise(300_000)
    leave(fleet, [bo])
    bo.put("ice/scan.bin", scan)
    connection, headers = http.client.HTTPConnection(bo.http), {"Authorization": f"Bearer {bo.token()}"}
    limits = resource.prlimit(bo.pid, resource.RLIMIT_NOFILE)
    for where, most in ("/v1/status", limits[0]), (file_path("ice/scan.bin"), 3 if TRIGGER else limits[0]):
        resource.prlimit(bo.pid, resource.RLIMIT_NOFILE, (most, limits[1]))
        connection.request("GET", where, None, headers)
        connection.getresponse().read()
    resource.prlimit(bo.pid, resource.RLIMIT_NOFILE, limits)
    fleet.split()
    has_come = soon(lambda: ada.bytes_of("ice/scan.bin") == scan, 60, 1)
    is_sound = any(it.read_bytes() == scan for it in (bo.dir / "attachments").iterdir())
    states = [it.state_of("ice/scan.bin") for it in (bo, ada)]
    expect(has_come, f"five minutes later author and base say {states}; the author's bytes are sound: {is_sound}")


@case
def request_does_not_pass_from_camp_to_camp(fleet):
    """Two camps exchange parcels with the base. One asks for the other's file. Control: the base asks too."""
    ada = base(fleet)
    tim, sam = fleet.add("tim", "north"), fleet.add("sam", "south")
    leave(fleet, [sam], [tim])
    tim.put("ice/scan.bin", noise(50_000))
    carry(tim, ada)
    carry(ada, sam)
    sam.fetch("ice/scan.bin")
    if not TRIGGER:
        ada.fetch("ice/scan.bin")
    for _ in range(4):
        for sender, taker in (sam, ada), (ada, tim), (tim, ada), (ada, sam):
            _, summary, _ = carry(sender, taker)
            time.sleep(0.5)
    state = sam.state_of("ice/scan.bin")
    expect(
        state == "here" or "leaves out" in summary, f"it is {state} after 4 rounds, and the base says only: {summary}"
    )


@case
def emptied_file_is_still_sent(fleet):
    """A pack with a file is lost. The camp cancels, and the operator empties the file. Control: there was no such
    pack."""
    ada, secret = base(fleet), noise(1 << 20)
    sam = fleet.add("sam", "camp")
    leave(fleet, [sam])
    ada.put("ice/secret.bin", secret)
    carry(ada, sam)
    sam.fetch("ice/secret.bin")
    carry(sam, ada)
    if TRIGGER:
        ada.pack("camp", 30_000)
    sam.cli("files", "fetch", "--cancel", "ice/secret.bin")
    ada.cli("rm", "ice/secret.bin")
    ada.cli("trash", "empty", "--yes")
    carry(sam, ada)
    size, summary, _ = carry(ada, sam, 30_000)
    expect(size < 100_000, f"the emptied bytes still cross: {summary}")


@case
def text_parcel_is_over_8_mib(fleet):
    """Control: without --text."""
    ada = base(fleet)
    sam = fleet.add("sam", "camp")
    leave(fleet, [sam])
    ada.put("ice/radar.bin", noise(10 << 20))
    carry(ada, sam)
    sam.fetch("ice/radar.bin")
    carry(sam, ada)
    ada.cli("pack", "--for", "camp", *["--text"] * TRIGGER, fleet.root / "outbox")
    largest = max(it.stat().st_size for it in (fleet.root / "outbox").iterdir())
    expect(largest <= 8 << 20, f"a file has {largest:,} bytes")


@case
def restore_all_brings_back_another_file(fleet):
    """After the moment, a file is deleted and another is put there. Then the folder is wiped. Control: only the
    wipe."""
    ada, good = base(fleet), noise(1000)
    ada.put("ice/map.pdf", good)
    time.sleep(3)
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(3)
    if TRIGGER:
        ada.cli("rm", "ice/map.pdf")
        time.sleep(1.2)
        ada.put("ice/map.pdf", noise(2000))
        ada.put("ice/junk.pdf", noise(3000))
    ada.cli("rm", "-r", "ice")
    time.sleep(2)
    ada.cli("restore", "--all", "--before", moment, "--yes")
    sizes = {at: it["size"] for at, it in ada.files().items()}
    expect(
        sizes == {"ice/map.pdf": len(good)}, f"at that moment there was only ice/map.pdf, of 1000 bytes; now: {sizes}"
    )


@case
def refused_upload_takes_the_path_later(fleet):
    """A folder is protected during an upload, and opened again later. Control: it is protected before the upload."""
    fleet.scale = 10
    ada, bo, good = base(fleet), fleet.add("bo", "ship"), noise(1000)
    ada.put("manual/parts.pdf", good)
    until("the ship has it", lambda: bo.state_of("manual/parts.pdf") == "here", 20)

    def protect():
        time.sleep(1)
        ada.cli("folders", "protect", "manual", "--editors", "ada")
        time.sleep(2)

    def body():
        yield noise(300_000)
        if TRIGGER:
            protect()
        yield b"end"

    if not TRIGGER:
        protect()
    status, _ = bo.raw(
        "PUT", file_path("manual/parts.pdf") + "?replaces=" + bo.files()["manual/parts.pdf"]["hash"], body()
    )
    assert status == 403, status
    ada.cli("folders", "unprotect", "manual")
    time.sleep(45)
    sizes = {at: it["size"] for at, it in ada.files().items()}
    expect(
        ada.bytes_of("manual/parts.pdf") == good,
        f"the upload of 300003 bytes got 403, and minutes later the base has {sizes}",
    )


@case
def doctor_calls_a_ruined_file_sound(fleet):
    """Two bytes of the only copy rot, and the running peer notices. Control: they rot while it is stopped."""
    fleet.scale = 10
    ada = base(fleet)
    blob = ada.dir / "attachments" / f"{ada.put('ice/scan.bin', noise(100_000))['hash']}-100000"
    if not TRIGGER:
        ada.stop()
    with open(blob, "r+b") as file:
        file.seek(50_000)
        file.write(b"zz")
    losses = ""
    if TRIGGER:
        until("the peer has noticed", lambda: ada.state_of("ice/scan.bin") != "here", 30)
        losses = ada.cli("losses")
        ada.stop()
    ran = ada.command("doctor")
    expect(ran.returncode, f"doctor exits with 0: {ran.stdout.strip()!r}; losses: {losses!r}")


@case
def fetch_does_not_cross_between_camps(fleet):
    """Two metered camps of two laptops reach only each other. Each laptop asks for a file. Control: they reach the
    base."""
    fleet.scale = 10
    ada, crews = base(fleet), {"sam": "north", "tim": "north", "uma": "south", "val": "south"}
    laptops = [fleet.add(name, site, "--folders", "ice", "--metered") for name, site in crews.items()]
    leave(fleet, *[[ada]] * TRIGGER)
    time.sleep(20)
    for it in laptops:
        it.put(f"ice/{it.name}.bin", noise(50_000, it.name))
    until("all list all", lambda: all(len(it.files()) == 4 for it in laptops), 80)
    wishes = {it: f"ice/{laptops[number - 2].name}.bin" for number, it in enumerate(laptops)}
    for it, wish in wishes.items():
        it.fetch(wish)
    have_come = soon(lambda: all(it.state_of(wish) == "here" for it, wish in wishes.items()), 45, 1)
    states = {it.name: it.state_of(wish) for it, wish in wishes.items()}
    expect(have_come, f"the entries crossed, but after seven minutes the requests stand at {states}")


@case
def full_disk_refuses_to_delete_an_attachment(fleet):
    """Another program fills the operator's disk. Control: the file was already in the trash."""
    ada = base(fleet, before_start=small_disk(fleet, 130))
    ada.put("ice/radar.bin", noise(50 << 20))
    for number in range(24):
        ada.write("ice/data", noise(500_000, number).hex() + "\n")
    if not TRIGGER:
        ada.cli("rm", "ice/radar.bin")
    for number in range(4):  # At first the peer frees a little by itself.
        (ada.dir / f"other-{number}").write_bytes(bytes(max(0, shutil.disk_usage(ada.dir).free - (8 << 20))))
        status = append(ada, "Day 2.\n")
        time.sleep(3)
    assert status == 507, status
    ada.cli("rm", "crew/list")
    refusals = [ada.command("rm", *it).stderr.strip() for it in (["ice/radar.bin"], ["-r", "ice"]) if TRIGGER]
    ada.cli("trash", "empty", "--yes")
    is_freed = soon(lambda: shutil.disk_usage(ada.dir).free > 50 << 20, 15)
    expect(is_freed, f"a document can be deleted, and the 50 MiB cannot: {refusals}")


@case
def first_files_at_once_get_disk_failed(fleet):
    """Each of 40 new peers gets its first four files at the same moment. Control: it has one already."""
    for number in range(40):
        fleet.peers.clear()
        ada, gate = fleet.add(f"ada{number}", "base"), threading.Barrier(4)
        if not TRIGGER:
            ada.put("ice/first.bin", b"first")

        def put(count, ada=ada, gate=gate):
            gate.wait()
            return ada.raw("PUT", file_path(f"ice/{count}.bin"), noise(1000, count))

        with ThreadPoolExecutor(4) as pool:
            refusals = [answer for status, answer in pool.map(put, range(4)) if status != 200]
        ada.stop()
        expect(not refusals, f"peer {number + 1} answers {refusals[:1]}")


if __name__ == "__main__":
    main(Fleet)
