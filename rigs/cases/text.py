"""Large documents, many documents and many edits, at the real thresholds.

    DRIFTLINE=target/release/driftline python3 -B rigs/cases/text.py [case...]

With CONTROL=1 each case runs without its trigger, and must hold.
"""
import base64
import functools
import random
import resource
import threading
from concurrent.futures import ThreadPoolExecutor

from peers import *


def control(**arguments):
    """The arguments that take a case's trigger away."""
    return lambda case: functools.wraps(case)(functools.partial(case, **arguments)) if os.environ.get("CONTROL") else case


def save_all(peer, messages):
    """Sends edits on one socket without waiting, and returns once all are saved."""
    live = WebSocket(peer, timeout=300)
    with live.stream:
        threading.Thread(target=live.send, args=[{**it, "id": peer.new_id()} for it in messages], daemon=True).start()
        for _ in messages:
            if (reply := live.next("saved", "error"))["type"] == "error":
                raise Refused(reply)


def at_rest(*peers):
    until("cleanup", lambda: all((it["markers"], it["reach"]) == (0, "everyone") for it in map(Peer.status, peers)), 200)


def noise(size, seed=1):
    return base64.b64encode(random.Random(seed).randbytes(size)).decode()[:size]


def longest_save(peer, is_over, most, seconds=300):
    """Types on `peer` until `is_over`, or until one keystroke has taken over `most` seconds. Returns the longest wait."""
    longest, deadline = 0, time.time() + seconds
    while longest <= most and not soon(is_over, 0.01):
        if time.time() > deadline:
            raise TimeoutError("set-up: it did not end")
        began = time.time()
        try:
            peer.write("log", ".")
        except TimeoutError:
            pass
        longest = max(longest, time.time() - began)
    return longest


@contextmanager
def half_a_backlog(take_turns, lines):
    """Two instruments on a ship write a log each. One log gets ashore, and then the ship's link drops. If they took turns, the cut
    now has a hole for each line."""
    with fleet("shore", "laptop", voters=("shore",), scale=40) as (shore, laptop):
        ship = Peer(shore.root, "ship", shore.scale, PROGRAM)
        try:
            ship.set_up("join", shore.cli("invite"), kbit=88)
            until("the ship joins", lambda: ship.status()["state"] == "member" and ship.text())
            for doc in "wind", "sonar":
                ship.write(doc, "")
            at_rest(shore, laptop, ship)
            pause(shore, laptop)  # A lone voter that restarts would have to hear from the ship.
            until("the link is dead", lambda: ship.status()["in_contact"] == 1)
            pings = noise(60 * lines)
            wind = [{"type": "append", "doc": "wind", "text": "40 kn\n"}] * lines
            sonar = [{"type": "append", "doc": "sonar", "text": pings[at:at + 60]} for at in range(0, len(pings), 60)]
            save_all(ship, [it for pair in zip(wind, sonar) for it in pair] if take_turns else wind + sonar)
            with ship.opened("wind"):
                resume(shore, laptop)
                until("one log is ashore", lambda: time.sleep(0.5) or len(shore.text("wind")) == 6 * lines, 200)
                ship.stop(signal.SIGKILL)
        finally:
            ship.stop(signal.SIGKILL)
        for _ in range(2):
            checkpointed(shore)
        until("the laptop holds it", lambda: laptop.status()["held"] == shore.status()["held"])
        yield shore, laptop


@control(take_turns=False)
def half_a_backlog_makes_catching_up_quadratic(take_turns=True):
    """Then a laptop that was off for a moment catches up on that log. The shore must go on saving what its user types."""
    with half_a_backlog(take_turns, 200_000) as (shore, laptop):
        laptop.stop()
        save_all(shore, [{"type": "append", "doc": "wind", "text": "35 kn\n"}] * 5000)
        checkpointed(shore)
        laptop.start()
        has_all = lambda: laptop.text("wind").endswith("35 kn\n" * 5000)
        catching_up = threading.Thread(target=soon, args=(has_all, 300), daemon=True)
        catching_up.start()
        longest = longest_save(shore, lambda: not catching_up.is_alive(), 15)
        expect(longest <= 15, f"one keystroke on the shore took {longest:.0f} s to be saved")


@control(take_turns=False)
def half_a_backlog_makes_a_return_take_gigabytes(take_turns=True, documents=400):
    """Then the laptop is away, adds a line to each of some small documents, and is removed. It has 2 GiB for its return."""
    with half_a_backlog(take_turns, 150_000) as (shore, laptop):
        pause(shore)
        until("the link is dead", lambda: laptop.status()["in_contact"] == 1)
        for number in range(documents):
            laptop.write(f"note-{number}", "Checked.\n")
        laptop.stop()
        resume(shore)
        shore.call("/v1/fleet/remove?wait=150", {"names": ["ship", "laptop"]})
        shore.edit("log", [0, 1, ""])
        at_rest(shore)
        has_all = lambda: all(shore.text(f"note-{number}") == "Checked.\n" for number in range(documents))

        def limit_memory():
            resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

        for _ in range(3):
            laptop.launch(preexec_fn=limit_memory)
            until("the laptop is back", lambda: laptop.process.poll() is not None or has_all(), 200)
            if laptop.process.poll() is None:
                break
        expect(laptop.process.poll() is None, f"it ended with {laptop.process.poll()} at each of three starts")


def appends_keep_their_pace(texts: dict[str, str], count: int) -> None:
    """A ship with no link appends these in turn, each to a log that it has begun there. The cost is its processor time."""
    with fleet("shore", "ship", voters=("shore",), scale=40) as (shore, ship):
        shore.stop()
        until("the link is dead", lambda: ship.status()["in_contact"] == 1)
        for doc in texts:
            ship.write(doc, "")
        ticks = []
        for _ in range(7):
            save_all(ship, [{"type": "append", "doc": doc, "text": text} for doc, text in texts.items()] * count)
            ticks.append(sum(map(int, Path(f"/proc/{ship.pid}/stat").read_text().split()[13:15])))
        early, late = ticks[1] - ticks[0], ticks[-1] - ticks[-2]
        expect(late < 2 * early, f"{count} more took {early} ticks early on, and {late} in the end")


def two_logs_at_sea_slow_each_append() -> None:
    appends_keep_their_pace({"wind": "40 kn\n", "depth": "212 m\n"}, 4000)


def endless_line_at_sea_slows_each_append() -> None:
    appends_keep_their_pace({"wind": "40 kn\n", "sonar": noise(60)}, 2000)


@control(documents=20)
def return_to_many_documents_stops_the_peer(documents=2000, edits=150_000):
    """A removed ship has added lines to many logs. While it returns, it must go on saving what its user types."""
    with fleet("a", "b", "c", "ship", voters=("a", "b", "c")) as (a, b, c, ship):
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda number: a.write(f"log-{number}", "Readings\n"), range(documents)))
        at_rest(a, ship)
        stop(a, b, c)
        save_all(ship, [{"type": "append", "doc": f"log-{line % documents}", "text": f"{line}\n"} for line in range(edits)])
        ship.stop()
        start(a, b, c)
        a.call("/v1/fleet/remove", {"names": ["ship"]})
        ship.start()
        longest, deadline = 0, time.time() + 600
        while time.time() < deadline and longest <= 20:
            began = time.time()
            try:
                ship.write("log", ".")
                status = ship.status()
            except TimeoutError:
                status = None
            longest = max(longest, time.time() - began)
            if status and status["state"] == "member" and status["reports"] >= edits:
                break
            time.sleep(0.2)
        expect(longest <= 20, f"one keystroke and a status took {longest:.0f} s")
        until("the ship is back", lambda: ship.status()["reports"] >= edits, 1)


@control(ships=8)
def nine_ships_never_get_a_large_document(ships=9, rounds=4):
    """Ships take turns to be switched on. Each contact carries two thirds of a manual that the shore keeps adding to."""
    with fleet("shore", voters=("shore",), scale=20) as (shore,):
        crew = [Peer(shore.root, f"ship-{number}", shore.scale, PROGRAM) for number in range(ships)]
        try:
            for ship in crew:
                ship.set_up("join", shore.cli("invite"), kbit=88)
                until(f"{ship.name} joins", lambda: ship.status()["state"] == "member" and ship.text())
                ship.stop()
            text = noise(520_000)  # A base of about 390 kB.
            for at in range(0, len(text), 2000):
                shore.write("manual", text[at:at + 2000])
            checkpointed(shore)
            time.sleep(4)
            lacking = list(crew)
            for _ in range(rounds):
                for ship in list(lacking):
                    shore.write("manual", "Checked.\n")
                    checkpointed(shore)
                    ship.start()
                    has_it = lambda: soon(lambda: text in ship.text("manual"), 0.01)
                    until("a contact", lambda: ship.call("/v1/fleet")["traffic"]["received_bytes"] > 260_000 or has_it())
                    if has_it():
                        lacking.remove(ship)
                    ship.stop()
            expect(not lacking, f"after {rounds} contacts each, of which two suffice, {len(lacking)} of {ships} ships lack the manual")
        finally:
            for ship in crew:
                ship.stop(signal.SIGKILL)


@control(cell="1234.5678")
def table_takes_five_times_its_text(cell="7", size=1_000_000):
    """Every comma in a table of readings is replaced by a semicolon, once. All are in contact, and cleanup is done."""
    with fleet("a", "b") as (a, b):
        step, cells = len(cell) + 1, size // (len(cell) + 1)
        a.write("table", f"{cell}," * cells)
        patches = [[step * number + step - 1, 1, ";"] for number in range(cells)]
        for at in range(0, cells, 10_000):
            a.edit("table", *patches[at:at + 10_000])
        at_rest(a, b)
        b.stop()  # So that nothing is left over from the editing.
        b.start()
        expect(b.text("table") == f"{cell};" * cells, "the text is wrong")
        [view] = [it for it in b.call("/v1/memory")["documents"] if it["name"] == "table"]
        expect(view["heap_bytes"] <= 4 * view["live_bytes"] + (256 << 10),
               f"{view['live_bytes']:,} bytes of text with no marker take {view['heap_bytes']:,}")


@control(mebibytes=504)
def two_full_halves_shut_newcomers_out(mebibytes=512):
    """Two peers that are apart each fill one document as far as they may. It takes about 5 GB of disk, and 6 of memory."""
    with fleet("a", "b", voters=("a",), kbit=1_000_000, scale=5) as (a, b):
        a.write("dump", "")
        at_rest(a, b)
        for writer, other in (a, b), (b, a):
            other.stop()
            if writer is b:
                b.start()
            with writer.opened("log"):
                for _ in range(mebibytes // 8):
                    writer.write("dump", writer.name * (8 << 20))
        a.start()
        size = lambda peer: sum(it["live_bytes"] for it in peer.call("/v1/docs") if it["name"] == "dump")
        until("the halves meet", lambda: time.sleep(2) or size(a) == 2 * mebibytes << 20, 400)
        b.stop(signal.SIGKILL)
        subprocess.run(["rm", "-r", b.dir])
        a.call("/v1/fleet/retire?wait=180", {"names": ["b"]})
        until("a checkpoint has both", lambda: a.status()["reach"] == "everyone", 300)
        new = Peer(a.root, "new", a.scale, PROGRAM)
        try:
            new.set_up("join", a.cli("invite"), kbit=1_000_000)
            has_joined = soon(lambda: new.status()["state"] == "member" and new.text() == "Day 1.\n", 150)
            expect(has_joined, f"after 150 s the newcomer is {new.status()['state']}, with {new.status()['waits']}")
        finally:
            new.stop(signal.SIGKILL)


if __name__ == "__main__":
    main(half_a_backlog_makes_a_return_take_gigabytes, half_a_backlog_makes_catching_up_quadratic,
         return_to_many_documents_stops_the_peer, nine_ships_never_get_a_large_document, table_takes_five_times_its_text,
         two_full_halves_shut_newcomers_out, two_logs_at_sea_slow_each_append, endless_line_at_sea_slows_each_append)
