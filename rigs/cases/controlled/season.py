"""A season's ordinary work through the command line. Two cases need git."""

import os
import re
import shutil
import signal
import subprocess
import time

from runner import TRIGGER, case, main

# isort: split
from laptop import Laptop, soon, until
from peers import expect


class Fleet:
    """An office, which founds the fleet and is its only voter. Cases add the other sites."""

    def __init__(self, root, stack):
        self.root, self.stack, self.count = root, stack, 0
        self.office = self.peer("office", "office", "init")

    def peer(self, name, site, *how):
        self.count += 1
        (self.root / str(self.count)).mkdir()
        peer = Laptop(self.root / str(self.count), name, 1)
        self.stack.callback(peer.stop, signal.SIGKILL)
        peer.prepare(*how, site=site, kbit=100_000)
        peer.configure(mdns=False)
        peer.start()
        until(f"{name} is in", lambda: peer.status()["state"] == "member" and peer.status()["confirmed"], 60)
        return peer

    def join(self, name, site, *flags):
        self.office.cli("voters", "office")
        return self.peer(name, site, "join", self.office.cli("invite"), *flags)

    def mirror(self, peer, folder):
        """Gives the process, and a function that returns all that it has printed."""
        self.count += 1
        log = self.root / f"mirror-{self.count}.log"
        folder.mkdir(exist_ok=True)
        with open(log, "w") as out:
            process = subprocess.Popen(peer.line("mirror", folder), stdout=out, stderr=out)
        self.stack.callback(lambda: (process.kill(), process.wait()))
        until("the mirror runs", lambda: "Keeping" in log.read_text(), 60)
        time.sleep(3)
        return process, lambda: log.read_text().replace(str(self.root), "")

    def carry(self, sender, reader, site):
        self.count += 1
        stick = self.root / f"stick-{self.count}"
        sender.cli("pack", "--for", site, stick)
        said = reader.cli("unpack", stick)
        time.sleep(2)
        return said

    def exchange(self, camp):
        self.carry(camp, self.office, "office")
        self.carry(self.office, camp, "camp")

    def replaced_laptop(self):
        """A laptop mirrors a folder, gets a new file, and dies. The folder survives. The trigger is that it was at
        sea."""
        office, ship, folder = self.office, self.join("bridge", "vessel"), self.root / "work"
        office.write("plan.md", "Depart on 3 March.\n")
        until("the plan is aboard", lambda: ship.text("plan.md"))
        mirror, _ = self.mirror(ship, folder)
        if TRIGGER:
            ship.cli("pause")
        (folder / "sea.md").write_text("Leak in tank 3.\n")
        until("the file is saved", lambda: (ship if TRIGGER else office).text("sea.md"), 60)
        time.sleep(2)
        mirror.terminate()
        mirror.wait()
        ship.stop(signal.SIGKILL)
        office.cli("retire", "bridge")
        return self.join("bridge", "vessel"), folder


def names(peer):
    return sorted(it["name"] for it in peer.call("/v1/docs"))


def row(peer, path):
    return " ".join(next((it for it in peer.cli("files").splitlines() if it.startswith(path)), "").split())


def status(peer, label):
    return " ".join(next(it for it in peer.cli("status").splitlines() if it.startswith(label)).split())


def git(folder, *words):
    settings = ["-c", "user.name=user", "-c", "user.email=user@example.org"]
    subprocess.run(["git", *settings, *map(str, words)], cwd=folder, check=True, capture_output=True)


@case
def advice_to_replace_erases_other_work(fleet):
    office, (ship, folder) = fleet.office, fleet.replaced_laptop()
    office.write("plan.md", "Do not sail: ice.\n")
    until("the warning is aboard", lambda: "ice" in ship.text("plan.md"), 60)
    first = ship.command("import", folder)
    if not re.search(r"anew with --replace$", first.stderr, re.M):
        return
    ship.command("import", folder, "--replace")
    erased = soon(lambda: "ice" not in office.text("plan.md"), 10)
    came = "came in" if "sea.md" in names(ship) else "was refused again"
    expect(
        not erased,
        f"told to make sea.md anew with --replace; that erased the office's line in plan.md, and sea.md {came}",
    )


@case
def mirror_is_silent_about_the_only_copy(fleet):
    ship, folder = fleet.replaced_laptop()
    _, said = fleet.mirror(ship, folder)
    known = soon(lambda: "sea.md" in names(ship) or "sea.md" in said(), 15)
    expect(known, f"sea.md is in the folder and on no peer, and mirror says only {said().strip()!r}")


@case
def mirror_of_a_clone_revives_documents(fleet):
    office, station, folder = fleet.office, fleet.join("station", "rothera"), fleet.root / "work"
    office.write("withdrawn.md", "Use pump 2.\n")
    office.write("plan.md", "Depart on 3 March.\n")
    office.cli("export", folder)
    git(folder, "init")
    git(folder, "add", "-A")
    git(folder, "commit", "-m", "Handbook")
    git(fleet.root, "clone", folder, "clone")
    if TRIGGER:
        office.cli("rm", "withdrawn.md")
        office.cli("mv", "plan.md", "route.md")
    before = names(office)
    until("the station is in step", lambda: names(station) == before and all(map(station.text, before)), 60)
    _, said = fleet.mirror(station, fleet.root / "clone")
    soon(lambda: names(office) != before, 5)
    silent = [it for it in names(office) if it not in before and it not in said()]
    expect(not silent, f"{silent} are documents again for everyone, beside {before}, and mirror names neither")


@case
def git_clean_makes_a_correction_a_conflict(fleet):
    office, folder = fleet.office, fleet.root / "work"
    office.write("pump.md", "Pump\nSet 45 psi.\n")
    _, said = fleet.mirror(office, folder)
    git(folder, "init")
    git(folder, "add", "-A")
    git(folder, "commit", "-m", "Handbook")
    if TRIGGER:
        git(folder, "clean", "-fdx")
    time.sleep(5)
    subprocess.run(["sed", "-i", "s/45/55/", folder / "pump.md"], check=True)
    until("the save is in", lambda: "55" in office.text("pump.md"), 30)
    time.sleep(1)
    text, blamed = office.text("pump.md"), "others have changed" in said()
    expect(text == "Pump\nSet 55 psi.\n", f"a fleet of one reads {text!r}" + ", and mirror blames others" * blamed)


@case
def first_import_drops_a_picture(fleet):
    """A race, so it is tried on many new peers. The trigger is that the peer has no attachment yet."""
    for attempt in range(1, 61):
        peer, folder = fleet.peer("solo", "solo", "init"), fleet.root / "handbook"
        folder.mkdir()
        for number in range(12):
            (folder / f"{number}.pdf").write_bytes(os.urandom(2000))
        if not TRIGGER:
            peer.cli("import", folder / "0.pdf")
        ran = peer.command("import", folder)
        expect(not ran.returncode, f"on new peer {attempt}: {ran.stderr.splitlines()[:1]}")
        peer.stop(signal.SIGKILL)
        shutil.rmtree(folder)
        shutil.rmtree(peer.root)


@case
def file_sent_by_parcel_stays_unsent(fleet):
    office, camp, file = fleet.office, fleet.join("camp", "camp"), fleet.root / "core.pdf"
    file.write_bytes(os.urandom(40_000))
    if TRIGGER:
        camp.cli("pause")
    camp.cli("attach", "ice.md", file)
    fleet.exchange(camp)
    office.cli("files", "fetch", "core.pdf", "--no-wait")
    for _ in range(5):
        fleet.exchange(camp)
    until("the office has the file", lambda: row(office, "core.pdf").endswith(" here"), 10)
    expect(
        "only" not in row(camp, "core.pdf"),
        f"the office has it and has answered, and the camp says {row(camp, 'core.pdf')!r}",
    )


@case
def prompt_answer_is_no_delivery(fleet):
    office, camp = fleet.office, fleet.join("camp", "camp")
    camp.cli("pause")
    camp.cli("append", "ice.md", input="Core 1 is out.\n")
    fleet.carry(camp, office, "office")
    until("the office has the edit", lambda: office.text("ice.md"), 10)
    time.sleep(0 if TRIGGER else 60)
    fleet.carry(office, camp, "camp")
    said = status(camp, "Your edits")
    expect("not reached" not in said, f"the office has it and has answered, and the camp says {said!r}")


@case
def copy_of_a_picture_is_called_the_only_one(fleet):
    office, ship, file = fleet.office, fleet.join("bridge", "vessel"), fleet.root / "valve.pdf"
    file.write_bytes(os.urandom(40_000))
    office.cli("attach", "manuals/pump.md", file)
    until("it is aboard", lambda: row(ship, "manuals/valve.pdf").endswith(" here"), 60)
    ship.cli("pause")
    if not TRIGGER:
        file.write_bytes(os.urandom(40_000))
    ship.cli("attach", "jobs/repair.md", file)
    time.sleep(2)
    said = row(ship, "manuals/valve.pdf")
    expect("only" not in said, f"the ship says {said!r} of the office's own file, and {status(ship, 'Attachments')!r}")


@case
def reports_denies_edits_during_a_return(fleet):
    office, camp = fleet.office, fleet.join("camp", "camp")
    office.write("ice.md", "Cores\n")
    until("the camp has it", lambda: camp.text("ice.md"), 60)
    camp.cli("pause")
    if TRIGGER:
        camp.write("ice.md", "Core 1 is out.\n")
    office.cli("remove", "camp")
    fleet.carry(camp, office, "office")
    fleet.carry(office, camp, "camp")
    until("the camp has heard", lambda: camp.status()["state"] != "member", 10)
    said, lacks = camp.cli("reports"), office.text("ice.md") != camp.text("ice.md")
    expect(not (lacks and "lacked none" in said), f"the fleet lacks the removed camp's edit, and reports says {said!r}")


@case
def a_capital_moves_the_protected_handbook(fleet):
    office, ship = fleet.office, fleet.join("bridge", "vessel")
    office.write("manuals/pump.md", "Set 45 psi.\n")
    office.cli("folders", "protect", "manuals", "--editors", "office")
    until("the ship has heard", lambda: "Only office" in ship.cli("folders"), 60)
    name = "Manuals/note.md" if TRIGGER else "notes/note.md"
    if not ship.command("append", name, input="A note.\n").returncode:
        until("the note is ashore", lambda: office.text(name), 60)
    office.cli("export", fleet.root / "backup")
    found = [str(it.relative_to(fleet.root)) for it in (fleet.root / "backup").glob("*/pump.md")]
    expect(found == ["backup/manuals/pump.md"], f"after a note by a non-editor, the handbook is exported as {found}")


@case
def append_writes_into_the_trash_in_silence(fleet):
    office, station = fleet.office, fleet.join("station", "rothera")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    logger = subprocess.Popen(station.line("append", "met.csv"), text=True, **pipes)
    fleet.stack.callback(logger.kill)
    print("1,-20.5", file=logger.stdin, flush=True)
    until("the first reading is ashore", lambda: office.text("met.csv"), 60)
    if TRIGGER:
        office.cli("rm", "met.csv")
        until("the station has heard", lambda: "met.csv" not in names(station), 60)
    said, _ = logger.communicate("2,-21.0\n3,-21.5\n", timeout=60)
    shown = "met.csv" in names(station) and "3,-21.5" in station.text("met.csv")
    expect(
        shown or said or logger.returncode, "two readings went into the trash, and append said nothing and ended with 0"
    )


if __name__ == "__main__":
    main(Fleet)
