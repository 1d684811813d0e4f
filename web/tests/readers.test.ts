import { expect, test } from "vitest";
import { comesToSay, comesToShow, openDoc, visit } from "./support/browser";
import { freePort, Peer } from "./support/fleet";

test("a reader who is invited in the page follows the text, and is offered no way to change it", async () => {
  const ada = await new Peer("ada", "rothera").setUp("init", "--listen", `127.0.0.1:${await freePort()}`);
  await ada.create("log.md", "one");
  const operator = await visit(ada, "#/fleet");
  await operator.getByRole("button", { name: "Invite" }).click();
  await operator.getByLabel("only read").check();
  await operator.getByRole("button", { name: "Make a ticket" }).click();
  for (const field of ["laptop’s name", "ship or station"]) await operator.getByLabel(field).fill("guest");
  const ticket = (await operator.locator("code.ticket").textContent())!.split(" ")[2];
  const guest = await new Peer("guest", "office").setUp("join", ticket, "--listen", "127.0.0.1:0");

  const page = await openDoc(guest, "log.md");
  await comesToSay(page, "This laptop can only read");
  await page.locator(".cm-content").click();
  await page.keyboard.type("graffiti");
  await ada.edit("log.md", [3, 0, " two"]);
  await comesToShow(page, "one two");
  expect(await page.getByRole("button", { name: /New entry|Rename|Delete/ }).count()).toBe(0);
  const list = await visit(guest);
  await comesToSay(list, "log.md");
  expect(await list.getByRole("button", { name: "New document" }).count()).toBe(0);
});
