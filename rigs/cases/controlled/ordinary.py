"""Ordinary mails, pictures, data files and networks.

The cases with a wrong clock need `cc`. Those of the page need Node.js, Chromium and web/node_modules.
"""

import http.client
import json
import os
import random
import re
import signal
import socket
import ssl
import struct
import subprocess
import time
import zlib
from contextlib import closing
from email.message import EmailMessage
from pathlib import Path
from urllib.parse import quote, unquote, urlsplit

from runner import TRIGGER, case, main

# isort: split
from laptop import Laptop, soon, until
from peers import expect

NEWS = "Fuel drop at noon.\n"


class Fleet:
    """`ada` at the base, and with `join` also `bo` at the camp."""

    def __init__(self, root, stack):
        self.root, self.stack = root, stack
        self.ada = self.peer("ada", "base", "init")
        until("ada is confirmed", lambda: self.ada.status()["confirmed"], 60)
        self.files = root / "files"
        self.files.mkdir()

    def peer(self, name, site, *how):
        peer = Laptop(self.root, name, 1)
        self.stack.callback(peer.stop, signal.SIGKILL)
        peer.prepare(*how, site=site, kbit=100_000)
        peer.configure(mdns=False)
        peer.start()
        until(f"{name} is a member", lambda: peer.status()["state"] == "member", 60)
        return peer

    def join(self):
        self.bo = self.peer("bo", "camp", "join", self.ada.cli("invite"))
        until("both are confirmed", lambda: self.ada.status()["confirmed"] and self.bo.status()["confirmed"], 60)

    def said(self, ran):
        return " ".join((ran.stdout + ran.stderr).replace(f"{self.root}/", "").split())

    def parcels(self, *options, news=NEWS):
        """What the base packs for the camp. Only one of the two runs at a time, so nothing crosses by link."""
        self.join()
        self.bo.stop()
        self.ada.write("orders.md", news)
        self.ada.cli("pack", "--for", "camp", *options, self.root / "outbox")
        self.ada.stop()
        self.bo.start()
        return [it.read_bytes() for it in sorted((self.root / "outbox").iterdir())]

    def unpack(self, mails, news=NEWS):
        """Saves the mails in a folder, and unpacks that. It must succeed, and bring the news."""
        for name, mail in mails.items():
            (self.files / name).write_bytes(mail)
        ran = self.bo.command("unpack", self.files)
        has_come = soon(lambda: self.bo.text("orders.md") == news, 3)
        outcome = f"the edit has {'come' if has_come else 'NOT come'}, exit {ran.returncode}: {self.said(ran)[:230]}"
        expect(has_come and not ran.returncode, outcome)

    def listed(self, peer=None):
        return {it["path"]: it for it in (peer or self.ada).call("/v1/files")["files"]}

    def bytes_of(self, path, peer=None, query=""):
        status, body = (peer or self.ada).request(f"/v1/files/{quote(path, safe='')}{query}", None, None, 60)
        return body if status == 200 else None

    def documents(self, peer=None):
        return [it["name"] for it in (peer or self.ada).call("/v1/docs")]

    def mirror(self):
        with open(self.root / "mirror.log", "a") as log:
            process = subprocess.Popen(self.ada.line("mirror", self.files), stdout=log, stderr=log)
        self.stack.callback(lambda: (process.kill(), process.wait()))
        until("the mirror runs", (self.files / ".driftline-bases").exists, 60)
        time.sleep(1.5)

    def mirror_says(self):
        return " ".join(it for it in (self.root / "mirror.log").read_text().splitlines() if it.startswith("warning"))

    def browse(self, script):
        """Runs the body of a function in Node.js, with Chromium's `page`, and gives what it returns."""
        facts = {"address": self.ada.http, "token": self.ada.token(), "files": str(self.files)}
        source = BROWSER.replace("FACTS", json.dumps(facts)).replace("SCRIPT", script)
        ran = subprocess.run(["node", "--input-type=module"], input=source, capture_output=True, text=True, timeout=120)
        if ran.returncode:
            raise RuntimeError(ran.stderr[-600:])
        return json.loads(ran.stdout)

    def with_clock(self):
        """Restarts `ada` under a clock that `set_clock` moves. Only the time of day moves."""
        (self.root / "clock.c").write_text(CLOCK)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.root / "clock.so", self.root / "clock.c"], check=True)
        self.ada.stop()
        self.ada.start(env={**os.environ, "LD_PRELOAD": str(self.root / "clock.so"), "SHIFT": str(self.root / "shift")})

    def set_clock(self, days):
        with open(os.open(self.root / "shift", os.O_RDWR | os.O_CREAT), "wb") as shift:
            shift.write(struct.pack("q", days * 86400))

    def authority(self):
        """What a tablet installs."""
        return self.ada.request("/driftline.crt", None, None, 10)[1].decode()


CLOCK = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *shift;
__attribute__((constructor)) static void begin(void) {
    shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SHIFT"), O_RDONLY), 0);
}
int clock_gettime(clockid_t which, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, which, time);
    if (!failed && shift && which == CLOCK_REALTIME) time->tv_sec += *shift;
    return failed;
}
"""

BROWSER = r"""
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
const { chromium } = createRequire(resolve("web/package.json"))("playwright-core");
const { address, token, files } = FACTS;
const executablePath = execFileSync("web/find-chromium", { encoding: "utf8" }).trim();
const hosts = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 192.168.1.20";
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--no-proxy-server", hosts] });
const page = await (await browser.newContext({ ignoreHTTPSErrors: true })).newPage();
async function shown(to, selector) {
  await page.goto("about:blank");
  await page.goto(`http://${address}/#token=${token}&to=${encodeURIComponent(to)}`);
  await page.locator(selector).filter({ hasText: /\S/ }).first().waitFor();
  await sleep(1000);
  return page.locator(selector).first();
}
const editor = (name) => shown(`/doc?name=${encodeURIComponent(name)}`, ".cm-content");
async function attach(name, ...chosen) {
  await editor(name);
  const button = page.getByRole("button", { name: "Attach" });
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), button.click()]);
  await chooser.setFiles(chosen.map((it) => `${files}/${it}`));
  await sleep(1500);
  await page.getByText(/^Adding /).first().waitFor({ state: "detached" });
  await sleep(1500);
}
try {
  console.log(JSON.stringify(await (async () => { SCRIPT })()));
} finally {
  await browser.close();
}
process.exit(0);
"""


def mail(body, encoding="7bit"):
    letter = EmailMessage()
    letter["From"], letter["To"], letter["Subject"] = "base@example.org", "camp@example.org", "Parcel"
    letter.set_content(body if isinstance(body, str) else body.decode(), cte=encoding)
    return letter


def noise(size, seed=1):
    return random.Random(seed).randbytes(size)


def jpeg(width, height, turn=1, is_progressive=False):
    """A sound, plain grey photograph. `turn` is its EXIF orientation."""

    def segment(kind, body):
        return bytes([0xFF, kind]) + struct.pack(">H", len(body) + 2) + body

    exif = b"Exif\0\0MM\0*" + struct.pack(">IHHHIHHI", 8, 1, 0x112, 3, 1, turn, 0, 0)
    frame = struct.pack(">BHHB", 8, height, width, 3) + bytes([1, 0x11, 0, 2, 0x11, 0, 3, 0x11, 0])
    tables = b"".join(bytes([kind, 1]) + bytes(16) for kind in (0, 0x10))
    scan = bytes([3, 1, 0, 2, 0, 3, 0, 0, 0 if is_progressive else 63, 0])
    bits = -(-width // 8) * -(-height // 8) * (3 if is_progressive else 6)
    head = segment(0xE1, exif) + segment(0xDB, b"\0" + b"\1" * 64)
    head += segment(0xC2 if is_progressive else 0xC0, frame) + segment(0xC4, tables) + segment(0xDA, scan)
    return b"\xff\xd8" + head + bytes(-(-bits // 8)) + b"\xff\xd9"


def png(width, height, seed=1):
    """Grey noise."""

    def chunk(kind, body):
        return struct.pack(">I", len(body)) + kind + body + struct.pack(">I", zlib.crc32(kind + body))

    rows = b"".join(b"\0" + noise(width, seed * 100_000 + row) for row in range(height))
    head = chunk(b"IHDR", struct.pack(">IIBBBBB", width, height, 8, 0, 0, 0, 0))
    return b"\x89PNG\r\n\x1a\n" + head + chunk(b"IDAT", zlib.compress(rows)) + chunk(b"IEND", b"")


def interface(name, address):
    """A network card in this case's own namespace."""
    for line in (f"link add {name} type veth peer name {name}p", f"link set {name} up", f"link set {name}p up"):
        subprocess.run(["ip", *line.split()], check=True)
    subprocess.run(["ip", "address", "add", f"{address}/24", "dev", name], check=True)
    time.sleep(1.5)


def tablet_refuses(host, authority):
    """Why a device that has installed `authority` warns at this address. None if it does not."""
    try:
        with socket.create_connection((host, 7743), 10) as stream:
            ssl.create_default_context(cadata=authority).wrap_socket(stream, server_hostname=host).close()
    except ssl.SSLCertVerificationError as error:
        return error.verify_message


def several(fleet, *options):
    news = noise(5000).hex() + "\n"
    parcels = fleet.parcels("--max", "4kB", *options, news=news)
    assert len(parcels) > 1
    return parcels, news


def must_import(fleet, name, contents):
    (fleet.files / name).write_bytes(contents)
    ran = fleet.ada.command("import", fleet.files)
    expect(fleet.bytes_of(name) == contents, f"exit {ran.returncode}: {fleet.said(ran)[:250]}")


def spoil_a_photo(fleet, spoil):
    fleet.join()
    photo = png(400, 300)
    (fleet.files / "seal.png").write_bytes(photo)
    fleet.ada.cli("import", fleet.files)
    until("it has crossed", lambda: fleet.bytes_of("seal.png", fleet.bo) == photo, 60)
    (fleet.files / "seal.png").write_bytes(spoil(photo) if TRIGGER else b"")
    ran = fleet.ada.command("import", fleet.files)
    is_spoilt = soon(lambda: fleet.bytes_of("seal.png", fleet.bo) not in (None, photo), 5)
    expect(not is_spoilt, f"the colleague's picture is spoilt too; exit {ran.returncode}: {fleet.said(ran)}")


def exported_links(fleet, names):
    pictures = [png(40, 30, seed) for seed in range(len(names))]
    for name, picture in zip(names, pictures, strict=False):
        (fleet.files / name).write_bytes(picture)
        fleet.ada.cli("attach", "pump.md", fleet.files / name)
    out = fleet.root / "out"
    ran = fleet.ada.command("export", out)
    for link, picture in zip(re.findall(r"\]\((.*)\)", (out / "pump.md").read_text()), pictures, strict=True):
        is_there = (out / unquote(link)).exists() and (out / unquote(link)).read_bytes() == picture
        expect(
            is_there,
            f"the link {link} leads nowhere among "
            f"{sorted(it.name for it in out.iterdir() if it.suffix.lower() == '.png')}: {fleet.said(ran)}",
        )


@case
def two_cameras_put_the_wrong_photo_in_a_document(fleet):
    """An iPad's camera calls every photograph image.jpg. Two sites each attach one to a log of their own, while
    apart."""
    fleet.join()
    fleet.ada.write("logs/pump.md", "The pump\n")
    fleet.ada.write("logs/hull.md", "The hull\n")
    until("they have crossed", lambda: fleet.bo.text("logs/pump.md") and fleet.bo.text("logs/hull.md"), 60)
    photos, other = {"pump": jpeg(64, 48), "hull": jpeg(48, 64)}, "image.jpg" if TRIGGER else "hull.jpg"
    fleet.bo.stop()
    (fleet.files / "image.jpg").write_bytes(photos["pump"])
    fleet.ada.cli("attach", "logs/pump.md", fleet.files / "image.jpg")
    fleet.ada.stop()
    fleet.bo.start()
    time.sleep(1.5)
    (fleet.files / other).write_bytes(photos["hull"])
    fleet.bo.cli("attach", "logs/hull.md", fleet.files / other)
    fleet.ada.start()
    until("they have met", lambda: [it["here"] for it in fleet.listed().values()] == [True, True], 60)

    def shown():
        links = {it: re.search(r"\]\((.*)\)", fleet.ada.text(f"logs/{it}.md"))[1] for it in photos}
        names = {photo: name for name, photo in photos.items()}
        return {it: names.get(fleet.bytes_of(f"logs/{unquote(link)}")) for it, link in links.items()}

    is_right = soon(lambda: all(doc == photo for doc, photo in shown().items()), 40, 1)
    expect(is_right, ", and ".join(f"{doc}.md shows the {photo}" for doc, photo in shown().items()))


@case
def download_into_a_mirror_becomes_an_empty_document(fleet):
    """A browser first makes an empty file of the final name, and then renames the download over it."""
    fleet.join()
    fleet.mirror()
    forecast = b"GRIB\0\0\0\2" + noise(40_000) + b"7777"
    if TRIGGER:
        (fleet.files / "wind.grb2").touch()
    (fleet.files / "wind.grb2.part").write_bytes(forecast)
    time.sleep(4)
    (fleet.files / "wind.grb2.part").rename(fleet.files / "wind.grb2")
    has_come = soon(lambda: fleet.bytes_of("wind.grb2", fleet.bo) == forecast, 15)
    expect(
        has_come,
        f"the colleague has the documents {fleet.documents(fleet.bo)} and no file: {fleet.mirror_says()[:200]}",
    )


@case
def zeroed_picture_replaces_the_good_one(fleet):
    """As after a power cut. The control empties the file, which is refused."""
    spoil_a_photo(fleet, lambda photo: bytes(len(photo)))


@case
def attach_takes_half_a_file(fleet):
    """A scanner or a copy is still writing it. `import` refuses such a file."""
    photo = png(400, 300)
    with open(fleet.files / "scan.png", "wb", buffering=0) as scanner:
        scanner.write(photo[:50_000])
        if not TRIGGER:
            scanner.write(photo[50_000:])
            scanner.close()
        ran = fleet.ada.command("attach", "pump.md", fleet.files / "scan.png")
    stored = fleet.bytes_of("scan.png")
    expect(
        stored in (None, photo), f"{len(stored or '')} of {len(photo)} bytes; exit {ran.returncode}: {fleet.said(ran)}"
    )


@case
def start_with_a_wrong_clock_destroys_the_certificate(fleet):
    """A laptop with a flat clock battery starts years ago. The clock is then put right."""
    interface("eth0", "192.168.1.20")
    fleet.ada.cli("lan", "on")
    installed = fleet.authority()
    fleet.set_clock(-3000 if TRIGGER else 0)
    fleet.with_clock()
    time.sleep(2)
    fleet.set_clock(0)
    time.sleep(8)
    now, even_anew = tablet_refuses("192.168.1.20", installed), tablet_refuses("192.168.1.20", fleet.authority())
    fleet.ada.stop()
    fleet.ada.start()
    time.sleep(2)
    later = tablet_refuses("192.168.1.20", installed)
    expect(
        not now and not later, f"tablets say: {now}; after installing it anew: {even_anew}; after a restart: {later}"
    )


@case
def certificate_expires_while_the_peer_runs(fleet):
    """It was made 799 days before the last start, which was two days ago."""
    interface("eth0", "192.168.1.20")
    fleet.set_clock(-801 if TRIGGER else -700)
    fleet.with_clock()
    fleet.ada.cli("lan", "on")
    fleet.set_clock(-2)
    fleet.with_clock()
    fleet.set_clock(0)
    is_good = soon(lambda: not tablet_refuses("192.168.1.20", fleet.authority()), 15, 1)
    problem = fleet.ada.call("/v1/lan")["problem"]
    expect(
        is_good, f"tablets say: {tablet_refuses('192.168.1.20', fleet.authority())}; `lan` has the problem {problem}"
    )


@case
def qr_code_names_the_vpn(fleet):
    """The tunnel was there before the USB network adapter was plugged in."""
    if TRIGGER:
        interface("wg0", "10.8.0.2")
    interface("enx0", "192.168.1.20")
    fleet.ada.cli("lan", "on")
    address = fleet.ada.call("/v1/people", {"name": "cook"})["address"]
    refusal = tablet_refuses("192.168.1.20", fleet.authority())
    expect("192.168.1.20" in address, f"the code leads to {address}, and at the site's own address: {refusal}")


@case
def tablet_without_sockets_is_told_of_a_proxy(fleet):
    """Safari on iOS is reported to refuse WebSockets to a certificate that was only accepted. Here Chromium's are made
    to fail."""
    interface("eth0", "192.168.1.20")
    fleet.ada.cli("lan", "on")
    fleet.ada.write("menu.md", "Fish soup\n")
    link = fleet.ada.call("/v1/people", {"name": "cook"})["link"]
    fail = (
        "window.WebSocket = class extends WebSocket { "
        "constructor(_, names) { super(`wss://${location.host}/x`, names); } };"
    )
    seen = fleet.browse(f"""
        await page.addInitScript({json.dumps(fail if TRIGGER else ";")});
        await page.goto({json.dumps(link)});
        await sleep(2000);
        await page.goto("https://192.168.1.20:7743/#/doc?name=menu.md");
        await sleep(15000);
        return page.locator("body").innerText();""")
    notice = [it for it in seen.splitlines() if "proxy" in it]
    expect(
        "Fish soup" in seen or "certificate" in seen, f"no text, no word of the certificate, and the page says {notice}"
    )


@case
def mail_saved_as_utf16_is_skipped(fleet):
    """Windows calls that "Unicode". The other mails of the pack are saved plainly."""
    parcels, news = several(fleet, "--text")
    mails = {f"{number}.txt": it for number, it in enumerate(parcels)}
    if TRIGGER:
        mails["0.txt"] = parcels[0].decode().encode("utf-16")
    fleet.unpack(mails, news)


@case
def parcel_attached_to_a_mail_is_not_found(fleet):
    """The plain parcel is two fifths smaller than its text, so people attach it."""
    (parcel,) = fleet.parcels(*["--text"] * (not TRIGGER))
    letter = mail("The parcel is attached.")
    letter.add_attachment(parcel, maintype="application", subtype="octet-stream", filename="to-camp.parcel")
    fleet.unpack({"1.eml": bytes(letter)})


@case
def large_mailbox_is_skipped(fleet):
    """The inbox also has other mails, with photographs."""
    (parcel,) = fleet.parcels("--text")
    other = mail("Photographs.")
    other.add_attachment(noise(25 << 20 if TRIGGER else 1 << 20), maintype="image", subtype="jpeg", filename="a.jpg")
    fleet.unpack({"inbox.mbox": b"".join(b"From base\n" + bytes(it) + b"\n" for it in (mail(parcel), other))})


@case
def quoted_parcel_is_called_damaged(fleet):
    """A radio officer passes the mail on, and the mail program quotes it."""
    (parcel,) = fleet.parcels("--text")
    lines = [("> " if TRIGGER else "") + it for it in parcel.decode().splitlines()]
    fleet.unpack({"1.eml": bytes(mail("\n".join(["For the camp.", "", *lines])))})


@case
def soft_line_break_in_the_marker(fleet):
    """Some mailers escape line ends as =0D=0A, and break lines at a fixed width. RFC 2045 allows a break anywhere."""
    (parcel,) = fleet.parcels("--text")
    escaped = parcel.decode().replace("=", "=3D").replace("\r\n", "=0D=0A")
    for greeting in range(75):
        lines = re.findall(r"(?:=..|[^=]){1,60}", "x" * greeting + "=0D=0A" + escaped)
        whole = [any(f"-----{word} DRIFTLINE PARCEL-----" in it for it in lines) for word in ("BEGIN", "END")]
        if whole == [True, not TRIGGER]:
            break
    else:
        raise RuntimeError("no greeting puts the break there")
    head = "Subject: Parcel\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n"
    fleet.unpack({"1.eml": (head + "=\r\n".join(lines) + "\r\n").encode()})


@case
def escaped_blank_spoils_a_parcel(fleet):
    """A mail editor has indented each line with a no-break space, which quoted-printable writes as =C2=A0."""
    (parcel,) = fleet.parcels("--text")
    indented = "\n".join("\u00a0" + it for it in parcel.decode().splitlines())
    fleet.unpack({"1.eml": bytes(mail(indented, "quoted-printable" if TRIGGER else "8bit"))})


@case
def mail_with_an_html_copy_is_called_damaged(fleet):
    """Webmail sends each text twice: plain, and as HTML."""
    (parcel,) = fleet.parcels("--text")
    letter = mail(parcel)
    if TRIGGER:
        letter.add_alternative(f"<div>{parcel.decode().replace(chr(13), '<br>')}</div>", subtype="html", cte="7bit")
    fleet.unpack({"1.eml": bytes(letter)})


@case
def empty_litter_on_a_stick_fails_the_unpack(fleet):
    """macOS and Android leave empty hidden files."""
    (parcel,) = fleet.parcels()
    litter = {".metadata_never_index": b""} if TRIGGER else {".DS_Store": b"\0\0\0\1Bud1"}
    fleet.unpack({"to-camp.parcel": parcel, **litter})


@case
def data_file_with_a_long_text_header_is_refused(fleet):
    """FITS, as from an all-sky camera: cards of plain text, and then the pixels."""
    cards = ["SIMPLE  =  T", "BITPIX  =  8", "NAXIS   =  2", "NAXIS1  =  240", "NAXIS2  =  240"]
    cards += [f"HISTORY step {number}" for number in range(102 if TRIGGER else 30)] + ["END"]
    must_import(fleet, "sky.fits", "".join(it.ljust(80) for it in cards).encode() + noise(57_600))


@case
def names_that_differ_in_case_break_an_exported_link(fleet):
    """Two phones, one number. On Windows and macOS both links then show one picture."""
    exported_links(fleet, ["IMG_0412.PNG", "IMG_0412.png" if TRIGGER else "IMG_0413.png"])


@case
def long_screenshot_is_shrunk_to_a_strip(fleet):
    """A phone's scrolling screenshot of a forecast."""
    fleet.ada.write("weather.md", "Forecast\n")
    (fleet.files / "forecast.png").write_bytes(png(1080, 9000 if TRIGGER else 1920))
    fleet.browse("await attach('weather.md', 'forecast.png'); return true;")
    (file,) = fleet.listed().values()
    expect(file["width"] >= 540, f"1080 by 9000 pixels have become {file['width']} by {file['height']}")


@case
def progressive_photo_passes_the_memory_limit(fleet):
    def peak():
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{fleet.ada.pid}/status").read_text())[1]) >> 10

    (fleet.files / "berg.jpg").write_bytes(jpeg(4608, 3456, is_progressive=TRIGGER))
    before = peak()
    fleet.ada.cli("attach", "pump.md", fleet.files / "berg.jpg")
    expect(peak() - before < 64, f"the peer grew from {before} to {peak()} MiB, where the limit is 48")


@case
def jpeg_with_fill_bytes_gets_no_preview(fleet):
    """The JPEG standard allows any number of FF bytes before a marker. Browsers draw such a file."""
    photo = jpeg(1600, 1200)
    (fleet.files / "mast.jpg").write_bytes(photo.replace(b"\xff\xdb", b"\xff" * 2 * TRIGGER + b"\xff\xdb", 1))
    fleet.ada.cli("attach", "pump.md", fleet.files / "mast.jpg")
    file = fleet.listed()["mast.jpg"]
    expect(file.get("preview"), f"it has no preview, and its width is {file.get('width')}")


@case
def upright_photo_is_measured_on_its_side(fleet):
    """A phone stores an upright photograph on its side, with a note to turn it."""
    (fleet.files / "mast.jpg").write_bytes(jpeg(1600, 1200, turn=6) if TRIGGER else jpeg(1200, 1600))
    fleet.ada.cli("attach", "pump.md", fleet.files / "mast.jpg")
    file, small = fleet.listed()["mast.jpg"], fleet.bytes_of("mast.jpg", query="?part=preview")
    height, width = struct.unpack_from(">HH", small, small.index(b"\xff\xc0") + 5)
    expect(
        file["width"] < file["height"],
        f"listed as {file['width']} by {file['height']}; its preview is {width} by {height}",
    )


@case
def heic_original_is_exported_as_jpg(fleet):
    """The requests that the page makes in Safari, which can shrink a HEIC. The peer does not decode an original."""

    def send(method, where, body):
        with closing(http.client.HTTPConnection(fleet.ada.http, timeout=60)) as connection:
            connection.request(method, where, body, {"Authorization": f"Bearer {fleet.ada.token()}"})
            return json.load(connection.getresponse())

    original = b"\0\0\0\x18ftypheic\0\0\0\0mif1heic" + noise(400_000) if TRIGGER else jpeg(4000, 3000)
    send("PUT", f"/v1/files/mast.jpg?original={send('POST', '/v1/uploads', original)['hash']}", jpeg(1600, 1200))
    fleet.ada.cli("export", fleet.files)
    (file,) = (fleet.files / ".originals").iterdir()
    expect((file.suffix == ".jpg") == file.read_bytes().startswith(b"\xff\xd8"), f"the HEIC is written as {file.name}")


@case
def address_without_https_loses_its_path(fleet):
    """Somebody types 192.168.1.20:7743/driftline.crt."""
    interface("eth0", "192.168.1.20")
    fleet.ada.cli("lan", "on")
    path = "/driftline.crt" if TRIGGER else "/"
    with socket.create_connection(("192.168.1.20", 7743), 10) as stream:
        stream.sendall(f"GET {path} HTTP/1.1\r\nHost: 192.168.1.20:7743\r\n\r\n".encode())
        target = re.search(r"location: (\S+)", stream.makefile().read())[1]
    expect(urlsplit(target).path == path, f"{path} is sent on to {target}")


if __name__ == "__main__":
    main(Fleet)
