import { type AddressInfo, createServer } from "node:net";
import { test } from "vitest";
import { comesToSay, isUsable, visit } from "./support/browser";
import { Peer } from "./support/fleet";

test("a laptop that cannot reach its inviter says which address it has tried", async () => {
  // The ship tries TCP too, so the port must be nobody else's. Without IPv6, every port is nobody's.
  const own = createServer().unref();
  await new Promise<unknown>((done) => own.once("error", done).once("listening", done).listen(0, "::1"));
  const far = `[::1]:${(own.address() as AddressInfo | null)?.port ?? 9}`;
  const station = await new Peer("ada", "rothera").setUp("init", "--listen", "127.0.0.1:0", "--advertise", far);
  const ship = new Peer("bo", "aurora");
  ship.isExpectedIn = false;
  await ship.setUp("join", await station.command("invite"), "--listen", "127.0.0.1:0");
  const page = await visit(ship);
  await comesToSay(page, /ada at UDP \[::1\]:\d+: this peer listens on IPv4 only/);
  await isUsable(page);
});
