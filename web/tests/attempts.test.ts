import { test } from "vitest";
import { comesToSay, isUsable, visit } from "./support/browser";
import { Peer } from "./support/fleet";

test("a laptop that cannot reach its inviter says which address it has tried", async () => {
  const station = await new Peer("ada", "rothera").setUp("init", "--listen", "127.0.0.1:0", "--advertise", "[::1]:9");
  const ship = new Peer("bo", "aurora");
  ship.isExpectedIn = false;
  await ship.setUp("join", await station.command("invite"), "--listen", "127.0.0.1:0");
  const page = await visit(ship);
  await comesToSay(page, /ada at UDP \[::1\]:9: this peer listens on IPv4 only/);
  await isUsable(page);
});
