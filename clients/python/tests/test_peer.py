"""The client against real peers. DRIFTLINE names the program."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path
from unittest import mock

import driftline
from blake3 import blake3
from driftline.connection import Connection
from driftline.peer import _patched
from websockets.sync.client import ClientConnection

PROGRAM = os.environ["DRIFTLINE"]


def until(check):
    deadline = time.monotonic() + 120
    while not check():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.01)


class Station:
    def __init__(self, test, name, *words):
        self.folder = Path(test.enterContext(tempfile.TemporaryDirectory()), name)
        self.command(*(words or ["init"]), "--name", name, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
        self.start()
        test.addCleanup(self.kill)
        self.peer = driftline.Peer(self.folder, patience=120)

    def command(self, *words):
        return subprocess.run([PROGRAM, *words, "--dir", self.folder], check=True, capture_output=True).stdout.decode()

    def start(self):
        (self.folder / "running.json").unlink(missing_ok=True)
        self.process = subprocess.Popen([PROGRAM, "run", "--dir", self.folder, "--log", "error"])
        until((self.folder / "running.json").exists)

    def kill(self):
        self.process.kill()
        self.process.wait()


def losing_the_first_answer(meanwhile, verb="POST"):
    """The first such request is saved, but its caller hears nothing."""
    ask, is_lost = Connection.ask, []

    def unlucky(self, method, path, body=None):
        reply = ask(self, method, path, body)
        if method == verb and not is_lost:
            is_lost.append(True)
            meanwhile()
            raise driftline.NoAnswer("lost")
        return reply

    return mock.patch.object(Connection, "ask", unlucky)


class Client(unittest.TestCase):
    def test_an_instrument_logs_every_reading_once_through_kills(self):
        ada = Station(self, "ada")
        example = Path(__file__).parent.parent / "examples/instrument.py"
        ada.peer.append("logs/ice ø.csv", "")
        line = [sys.executable, example, "logs/ice ø.csv", "200", "0.01"]
        instrument = subprocess.Popen(line, env=os.environ | {"DRIFTLINE_DIR": str(ada.folder)})
        self.addCleanup(instrument.kill)
        for lines in (10, 50, 90):
            until(lambda lines=lines: ada.peer.read("logs/ice ø.csv").text.count("\n") >= lines)
            ada.kill()
            ada.start()
        self.assertEqual(instrument.wait(120), 0)
        numbers = [line.split(",")[0] for line in ada.peer.read("logs/ice ø.csv").text.splitlines()]
        self.assertEqual(numbers, [str(number) for number in range(200)])

    def test_an_attachment_goes_up_and_comes_down_and_replaces_only_what_it_names(self):
        ada = Station(self, "ada")
        source, target = ada.folder.with_name("source"), ada.folder.with_name("target")
        source.write_bytes(bytes(range(256)) * 20_000)
        first = ada.peer.upload("casts/ice ø.bin", source)
        self.assertEqual(ada.peer.download("casts/ice ø.bin", target), first)
        self.assertEqual(target.read_bytes(), source.read_bytes())
        source.write_bytes(b"x" * 5_000_000)
        with self.assertRaises(driftline.Refused) as refusal:
            ada.peer.upload("casts/ice ø.bin", source)
        self.assertEqual(refusal.exception.code, "name-taken")
        second = ada.peer.upload("casts/ice ø.bin", source, replaces=first.hash)
        self.assertEqual(ada.peer.files(), [second])
        with mock.patch.object(Connection, "pieces", lambda *_: [b"cut short"]), self.assertRaises(driftline.NoAnswer):
            driftline.Peer(ada.folder, patience=0).download("casts/ice ø.bin", target)
        self.assertEqual(blake3(target.read_bytes()).hexdigest(), first.hash)

    def test_an_upload_from_a_pipe_is_whole_after_a_retry(self):
        ada, (pipe, end) = Station(self, "ada"), os.pipe()
        self.addCleanup(os.close, pipe)
        os.write(end, b"\0cast" * 1000)
        os.close(end)
        with losing_the_first_answer(lambda: None, "PUT"):
            self.assertEqual(ada.peer.upload("cast.gz", f"/dev/fd/{pipe}").size, 5000)

    def test_a_download_keeps_its_target_private_and_waits_for_the_whole_list(self):
        ada = Station(self, "ada")
        target = ada.folder.with_name("target")
        target.touch(0o600)
        ada.peer.upload("scan.pdf", __file__)
        ask, answers = Connection.ask, [{"files": [], "complete": False}]
        with mock.patch.object(Connection, "ask", lambda *words: answers.pop() if answers else ask(*words)):
            ada.peer.download("scan.pdf", target)
        self.assertEqual((target.read_bytes(), target.stat().st_mode & 0o777), (Path(__file__).read_bytes(), 0o600))

    def test_an_append_whose_answer_is_lost_with_the_peer_is_saved_once(self):
        ada = Station(self, "ada")
        with losing_the_first_answer(lambda: (ada.kill(), ada.start())):
            ada.peer.append("log", "once\n")
        self.assertEqual(ada.peer.read("log").text, "once\n")

    def test_an_append_whose_answer_is_lost_with_the_disk_is_in_doubt(self):
        ada = Station(self, "ada")
        ada.peer.append("log", "one\n")
        ada.kill()
        shutil.copytree(ada.folder / "data", ada.folder / "backup")
        ada.start()

        def put_the_backup_back():
            ada.kill()
            shutil.rmtree(ada.folder / "data")
            (ada.folder / "backup").rename(ada.folder / "data")
            ada.start()

        with losing_the_first_answer(put_the_backup_back), self.assertRaises(driftline.InDoubt) as doubt:
            ada.peer.append("log", "two\n")
        self.assertEqual(doubt.exception.text, "two\n")

    def test_a_watch_follows_edits_through_a_rename_and_a_restart(self):
        ada = Station(self, "ada")
        ada.peer.append("log", "🐧\n")
        texts = (document.text for document in ada.peer.watch("log"))
        self.assertEqual(next(texts), "🐧\n")
        ada.peer.append("log", "two\n")
        self.assertIn("🐧\ntwo\n", texts)
        ada.command("mv", "log", "diary")
        ada.kill()
        ada.start()
        ada.peer.append("diary", "three\n")
        self.assertIn("🐧\ntwo\nthree\n", texts)
        self.assertEqual(ada.peer.names(), ["diary"])

    def test_a_watch_reads_on_while_its_pong_waits_behind_a_burst(self):
        ada = Station(self, "ada")
        ada.peer.append("log", "")
        ping = ClientConnection.ping

        def behind_a_burst(live):
            for _ in range(100):
                ada.peer.append("log", "x\n")
            return ping(live)

        self.enterContext(mock.patch.object(ClientConnection, "ping", behind_a_burst))
        self.enterContext(mock.patch("driftline.peer._pause_or_give_up", side_effect=AssertionError("it has stalled")))
        self.assertIn("x\n" * 100, (it.text for it in ada.peer.watch("log")))

    def test_a_peer_that_could_not_announce_itself_is_found_by_its_settings(self):
        ada = Station(self, "ada")
        ada.peer.append("log", "one")
        address = json.loads((ada.folder / "running.json").read_text())["http"]
        (ada.folder / "running.json").unlink()
        (ada.folder / "config.toml").write_text(f'http = "{address}"\n')
        self.assertEqual(driftline.Peer(ada.folder, patience=0).read("log").text, "one")

    def test_patches_in_any_order_give_what_one_by_one_would(self):
        rng = random.Random(1)
        for _ in range(2000):
            first = text = "0123456789"[: rng.randrange(11)]
            patches = []
            for _ in range(rng.randrange(8)):
                at = rng.randint(0, len(text))
                patches.append((at, rng.randint(0, min(4, len(text) - at)), "🐧ab"[: rng.randrange(4)]))
                text = text[:at] + patches[-1][2] + text[at + patches[-1][1] :]
            self.assertEqual(_patched(first, patches), text, patches)

    def test_refusals_are_told_at_once(self):
        ada = Station(self, "ada")
        calls = [lambda: ada.peer.read("x"), lambda: next(ada.peer.watch("x")), lambda: ada.peer.append("a//b", "")]
        for call, code in zip(calls, ["no-such-document", "no-such-document", "bad-name"], strict=True):
            with self.assertRaises(driftline.Refused) as refusal:
                call()
            self.assertEqual(refusal.exception.code, code)
        self.assertRaises(driftline.Error, driftline.Peer, ada.folder / "elsewhere")

    def test_a_name_that_no_url_can_hold_is_a_bad_name(self):
        peer = Station(self, "ada").peer
        for name in ("x" * 70_000, "x" * 20_000_000, "\N{PENGUIN}" * 4096, "log\udcff"):
            for call in (peer.read, lambda name: peer.append(name, "one"), lambda name: next(peer.watch(name))):
                with self.assertRaises(driftline.Refused) as refusal:
                    call(name)
                self.assertEqual(refusal.exception.code, "bad-name")

    def test_far_too_much_is_refused_like_a_little_too_much(self):
        with self.assertRaises(driftline.Refused) as refusal:
            Station(self, "ada").peer.append("log", "12:00,-21.4\n" * 5_000_000)
        self.assertEqual(refusal.exception.code, "too-large")

    def test_patience_bounds_the_wait_for_a_frozen_peer(self):
        ada = Station(self, "ada")
        ada.peer.append("log", "one\n")
        hasty = driftline.Peer(ada.folder, patience=1)
        ada.process.send_signal(signal.SIGSTOP)
        began = time.monotonic()
        for call in (lambda: hasty.read("log"), lambda: hasty.append("log", "two"), lambda: next(hasty.watch("log"))):
            self.assertRaises(driftline.NoAnswer, call)
            self.assertLess(time.monotonic() - began, 59)

    def test_a_running_watch_counts_a_frozen_peers_silence_against_its_patience(self):
        ada = Station(self, "ada")
        ada.peer.append("log", "one")
        watch = driftline.Peer(ada.folder, patience=4).watch("log")
        next(watch)
        ada.process.send_signal(signal.SIGSTOP)
        with mock.patch("driftline.peer.Connection", side_effect=AssertionError("it begins its patience anew")):
            self.assertRaises(driftline.NoAnswer, list, watch)

    def test_another_program_on_the_port_is_not_given_the_token(self):
        ada, heard = Station(self, "ada"), []
        ada.kill()
        server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        (ada.folder / "running.json").write_text(json.dumps({"http": f"127.0.0.1:{server.getsockname()[1]}"}))

        def listen():
            with server.accept()[0] as caller:
                caller.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")
                heard.extend(iter(lambda: caller.recv(4096), b""))

        listener = threading.Thread(target=listen)
        listener.start()
        self.assertRaises(driftline.NoAnswer, driftline.Peer(ada.folder, patience=0).append, "log", "secret")
        listener.join()
        self.assertIn(b"OPTIONS", b"".join(heard))
        self.assertNotIn((ada.folder / "api-token").read_bytes(), b"".join(heard))
