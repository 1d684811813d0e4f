// People on their own tablets, by the HTTPS that the peer sets up.

import { expect, test } from "vitest";
import { docLink } from "../src/route";
import { becomesSaved, comesToSay, isUsable, newProfile, visit } from "./support/browser";
import { freePort, lonePeer } from "./support/fleet";

const TABLET = { viewport: { width: 820, height: 1100 }, hasTouch: true, ignoreHTTPSErrors: true };

test("a person pairs by digits, writes under their name, outlasts a restart, and is shut out at once", async () => {
  const peer = await lonePeer();
  await peer.create("log.md", "");
  const port = await freePort();
  await peer.command("lan", "on", "--listen", `127.0.0.1:${port}`);
  const owner = await visit(peer, "#/people");
  await owner.getByRole("button", { name: "Add a person" }).click();
  await owner.getByLabel("Their name").fill("second <mate>");
  await owner.getByRole("button", { name: "Show their code" }).click();
  const digits = await owner.locator(".digits-shown").innerText();
  await isUsable(owner);

  const tablet = await (await newProfile(TABLET)).newPage();
  await tablet.goto(`https://127.0.0.1:${port}/${docLink("log.md")}`);
  await tablet.getByLabel("The eight digits").fill(digits === "0000 0000" ? "11111111" : "00000000");
  await tablet.getByRole("button", { name: "Sign in" }).click();
  await comesToSay(tablet, "Those digits are wrong");
  await isUsable(tablet);
  await tablet.getByLabel("The eight digits").fill(digits);
  await tablet.getByRole("button", { name: "Sign in" }).click();
  await comesToSay(owner, "second <mate> is signed in");
  await owner.getByRole("button", { name: "Close" }).click();
  await isUsable(owner);

  await tablet.locator(".cm-content").press("F2");
  await tablet.keyboard.type("All well.");
  await expect.poll(() => peer.text("log.md")).toMatch(/UTC, second <mate> on ada\n\nAll well\./);
  await becomesSaved(tablet);
  await peer.kill();
  await peer.start();
  await expect.poll(() => tablet.reload().then(() => true)).toBe(true);
  await comesToSay(tablet, "All well.");
  await tablet.getByRole("link", { name: "Fleet" }).click();
  await tablet.getByRole("heading", { name: "Sites" }).waitFor();
  expect(await tablet.getByRole("button", { name: "Invite" }).count()).toBe(0);
  expect(await tablet.getByRole("link", { name: "People" }).count()).toBe(0);

  await owner.getByRole("button", { name: "Remove second <mate>" }).click();
  await owner.getByRole("button", { name: "Remove", exact: true }).click();
  await tablet.getByLabel("The eight digits").waitFor();
});

test("a link signs a reader in, who keeps none of the rights that the browser had, and signs out", async () => {
  const peer = await lonePeer();
  await peer.create("manual.md", "Test the air.");
  const page = await visit(peer, docLink("manual.md"));
  await comesToSay(page, "Test the air.");
  const { link } = JSON.parse(await peer.command("people", "add", "cadet", "--read-only", "--json"));
  await page.goto(`${link}&to=${encodeURIComponent(docLink("manual.md").slice(1))}`);
  await comesToSay(page, "You can only read");
  await comesToSay(page, "Test the air.");
  expect(await page.locator('[contenteditable="true"][aria-readonly="true"], [contenteditable="false"]').count()).toBe(
    1,
  );

  await peer.command("people", "remove", "cadet");
  await page.getByLabel("The eight digits").waitFor();
  await page.goto(link);
  await comesToSay(page, "That link is used up or too old");
  await page.goto(JSON.parse(await peer.command("people", "add", "cook", "--json")).link);
  await page.getByRole("button", { name: "cook" }).click();
  await page.getByRole("button", { name: "Sign out", exact: true }).click();
  await page.getByLabel("The eight digits").waitFor();
  expect(await peer.ask("GET", "/people")).toEqual([{ name: "cook", role: "write", devices: [], has_digits: false }]);
});

test("a tablet whose browser refuses sockets is told to install the certificate", async () => {
  const peer = await lonePeer();
  await peer.create("menu.md", "Fish soup");
  await peer.command("lan", "on", "--listen", `127.0.0.1:${await freePort()}`);
  const { link } = JSON.parse(await peer.command("people", "add", "cook", "--json"));
  const tablet = await (await newProfile(TABLET)).newPage();
  await tablet.addInitScript(
    "WebSocket = class extends WebSocket { constructor(_, names) { super(`wss://${location.host}/x`, names); } };",
  );
  await tablet.goto(`${link}&to=${encodeURIComponent(docLink("menu.md").slice(1))}`);
  await comesToSay(tablet, "until it trusts the laptop’s certificate");
  expect(await tablet.locator("body").innerText()).not.toContain("proxy");

  const owner = await visit(peer, "#/people");
  await owner.getByText("Their browsers warn at first").click();
  await comesToSay(owner, JSON.parse(await peer.command("lan", "--json")).authority_fingerprint);
  await isUsable(owner);
});
