// No archive keeps the times at which files were made, so a peer takes an unpacked folder for a copy. This writes the
// times of the unpacked files into the tally's name or format 7's birthmarks, where the older build had put its own.
//
//     node rigs/upgrade/original.mjs FOLDER
import { readdirSync, readFileSync, renameSync, statSync, writeFileSync } from "node:fs";
import { crc32 } from "node:zlib";

process.chdir(process.argv[2]);

const of = (/** @type {string} */ file) => statSync(file, { bigint: true });
const born = (/** @type {string} */ file) => of(file).birthtimeNs || of(file).ino;

/** @param {string} tally */
function renameTally(tally) {
  const [start, storageId, , , commit] = tally.split("-");
  const identity = BigInt.asUintN(64, (born(tally) << 32n) | (born(tally) >> 32n)) ^ born("data");
  renameSync(tally, [start, storageId, identity.toString(16), 0, commit].join("-"));
}

function rewriteBirthmarks() {
  const time = (/** @type {bigint} */ nanos) => [Number(nanos / 10n ** 9n), Number(nanos % 10n ** 9n)];
  const stamps = readdirSync("data")
    .filter((file) => !file.startsWith("birthmark"))
    .map((file) => of(`data/${file}`))
    .sort((a, b) => Number(a.birthtimeNs - b.birthtimeNs || a.mtimeNs - b.mtimeNs || a.size - b.size))
    .map((file) => [time(file.birthtimeNs), time(file.mtimeNs), Number(file.size)]);
  for (const file of ["data/birthmark", "birthmark", "data/birthmark.latest"]) {
    // JSON.parse would round its numbers.
    const old = readFileSync(file, "utf8");
    const rest = { format_changed: time(of("data/format").ctimeNs), at_rest: /"at_rest":null/.test(old) ? null : stamps };
    const births = `"born":${born(file)},"blobs_born":${born("data/blobs.redb")}`;
    const note = `{${old.match(/"birthmark":\d+/)},${births},${JSON.stringify(rest).slice(1)}`;
    writeFileSync(file, `${crc32(note).toString(16).padStart(8, "0")} ${note}`);
  }
}

const tally = readdirSync(".").find((file) => file.startsWith("data.tally-"));
if (tally) renameTally(tally);
else rewriteBirthmarks();
