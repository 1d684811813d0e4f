// Real peers on loopback, made with the commands that a user would type.

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket, type Socket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished } from "vitest";
import { askAt, docPath, freshId } from "../../src/peer/api";
import type { Fleet, Patch, Snapshot, Status } from "../../src/peer/types";

export const DRIFTLINE = resolve(process.env.DRIFTLINE ?? "../target/debug/driftline");

/** Checkpoints come every few seconds instead of every half minute. */
const CLOCK_SCALE = "10";

export function scratchFolder(): string {
  const folder = mkdtempSync(join(tmpdir(), "driftline-page-"));
  onTestFinished(() => rmSync(folder, { recursive: true, force: true, maxRetries: 5 }));
  return folder;
}

export async function stop(child: ChildProcess | undefined, signal: NodeJS.Signals): Promise<void> {
  if (child?.exitCode !== null || child.signalCode !== null) return;
  child.kill(signal);
  await once(child, "exit");
}

const PORTS = 10_000;

/**
 * Below the range that the system hands out, so that it is still free after a restart. This worker keeps it from other
 * workers and runs by listening on its twin.
 */
export async function freePort(): Promise<number> {
  const [server, twin] = [createServer(), createServer().unref()];
  const port = 12_000 + randomInt(PORTS);
  try {
    await once(twin.listen(port + PORTS, "127.0.0.1"), "listening");
    await once(server.listen(port, "127.0.0.1"), "listening");
  } catch {
    return freePort();
  }
  await once(server.close(), "close");
  return port;
}

export class Peer {
  readonly dir = scratchFolder();
  /** Whether a start waits until it has been let in. */
  isExpectedIn = true;
  url = "";
  token = "";
  private process?: ChildProcess;

  constructor(
    readonly name: string,
    readonly site: string,
  ) {
    onTestFinished(() => this.kill());
  }

  async command(...words: string[]): Promise<string> {
    return (await promisify(execFile)(DRIFTLINE, [...words, "--dir", this.dir])).stdout.trim();
  }

  /** `words` begin with `init` or `join`. */
  async setUp(...words: string[]): Promise<this> {
    const http = `127.0.0.1:${await freePort()}`;
    await this.command(...words, "--name", this.name, "--site", this.site, "--http", http);
    this.url = `http://${http}`;
    this.token = readFileSync(join(this.dir, "api-token"), "utf8").trim();
    await this.start();
    return this;
  }

  async start(): Promise<void> {
    this.process = spawn(DRIFTLINE, ["run", "--dir", this.dir, "--clock-scale", CLOCK_SCALE], {
      stdio: ["ignore", "ignore", "inherit"],
      env: { DRIFTLINE_LOG: "error", ...process.env },
    });
    await expect.poll(async () => (await this.status()).state === "joining" && this.isExpectedIn).toBe(false);
  }

  kill(signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    return stop(this.process, signal);
  }

  async restartWith(change: (settings: string) => string): Promise<void> {
    const settings = join(this.dir, "config.toml");
    await this.kill("SIGTERM");
    writeFileSync(settings, change(readFileSync(settings, "utf8")));
    await this.start();
  }

  /** Of a stopped peer: damage that parity cannot mend. */
  destroy(...texts: string[]): void {
    const blobs = join(this.dir, "data", "blobs.redb");
    rmSync(join(this.dir, "data", "blobs.parity"));
    const harm = (bytes: string, text: string) => bytes.replaceAll(text, `~${text.slice(1)}`);
    writeFileSync(blobs, texts.reduce(harm, readFileSync(blobs, "latin1")), "latin1");
  }

  /** It takes requests, and answers none. */
  freeze(): void {
    this.process!.kill("SIGSTOP");
  }

  thaw(): void {
    this.process!.kill("SIGCONT");
  }

  ask<T>(method: string, path: string, body?: unknown): Promise<T> {
    return askAt(this, method, path, body);
  }

  status(): Promise<Status> {
    return this.ask("GET", "/status");
  }

  async text(doc: string): Promise<string> {
    return (await this.ask<Snapshot>("GET", docPath(doc))).text;
  }

  async create(doc: string, text: string): Promise<void> {
    await this.ask("PUT", docPath(doc));
    if (text) await this.edit(doc, [0, 0, text]);
  }

  async edit(doc: string, ...patches: Patch[]): Promise<void> {
    await this.ask("POST", `${docPath(doc)}/edits`, { id: freshId(), patches });
  }

  async comesToShow(doc: string, text: string): Promise<void> {
    await expect.poll(() => this.text(doc)).toBe(text);
  }
}

/** Relays the packets of a ship's laptops to the station and back, unless it is cut. */
class Link {
  isCut = false;

  async open(stationPort: number): Promise<number> {
    const front = createSocket("udp4");
    const backs = new Map<number, Socket>();
    const pass = (packet: Buffer, socket: Socket, port: number) => this.isCut || socket.send(packet, port, "127.0.0.1");
    const backFor = (port: number) => createSocket("udp4", (reply) => pass(reply, front, port)).bind(0, "127.0.0.1");
    front.on("message", (packet, { port }) => {
      if (!backs.has(port)) backs.set(port, backFor(port));
      pass(packet, backs.get(port)!, stationPort);
    });
    await once(front.bind(0, "127.0.0.1"), "listening");
    onTestFinished(() => [front, ...backs.values()].forEach((socket) => socket.close()));
    return front.address().port;
  }
}

export function lonePeer(): Promise<Peer> {
  return new Peer("ada", "rothera").setUp("init", "--listen", "127.0.0.1:0");
}

/** An operator at a station, and a ship that only dials out. With both on the council, neither could decide alone. */
export async function stationAndShip(voters = ["ada"]): Promise<{ station: Peer; ship: Peer; link: Link }> {
  const link = new Link();
  const port = await freePort();
  const addresses = ["--listen", `127.0.0.1:${port}`, "--advertise", `127.0.0.1:${await link.open(port)}`];
  const station = await new Peer("ada", "rothera").setUp("init", ...addresses);
  const ticket = await station.command("invite");
  const ship = await new Peer("bo", "aurora").setUp("join", ticket, "--listen", "127.0.0.1:0", "--advertise", "none");
  await station.ask("PUT", "/fleet/voters", { names: voters });
  const council = async () => (await station.ask<Fleet>("GET", "/fleet")).council.voters.sort();
  await expect.poll(council).toEqual(voters);
  return { station, ship, link };
}

/** A second laptop on that ship, which stays in contact with the first when the link is cut. */
export async function shipmate(station: Peer, ship: Peer): Promise<Peer> {
  const address = `127.0.0.1:${await freePort()}`;
  const aboard = ["--listen", address, "--advertise", "none"];
  const mate = await new Peer("cy", "aurora").setUp("join", await station.command("invite"), ...aboard);
  await ship.restartWith((settings) => settings.replace("[addresses]", `[addresses]\ncy = "${address}"`));
  return mate;
}
