// The page behind a real nginx: with the manual's recipe, and with each part of that left out.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chmodSync, readFileSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { docLink, historyLink } from "../src/route";
import { comesToSay, isUsable, newProfile } from "./support/browser";
import { freePort, lonePeer, scratchFolder, stop } from "./support/fleet";

const RECIPE = /```nginx\n(.*?)```/s.exec(readFileSync("../docs/people.md", "utf8"))![1]!;

async function behindNginx(recipe: string) {
  const [peer, port, folder] = [await lonePeer(), await freePort(), scratchFolder()];
  await peer.create("ice/plan.md", "Sledge ready");
  await peer.restartWith((settings) => settings.replace(/allowed_hosts = .*/, 'allowed_hosts = ["hut"]'));
  const key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", "key.pem"];
  execFileSync("openssl", ["req", "-x509", ...key, "-subj", "/CN=hut", "-out", "own.pem"], {
    cwd: folder,
    stdio: "pipe",
  });
  const scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((it) => `${it}_temp_path ${it};`);
  writeFileSync(
    join(folder, "nginx.conf"),
    `daemon off; pid pid; events {} http { access_log off; ${scratch.join(" ")} server {
       listen 127.0.0.1:${port} ssl; ssl_certificate own.pem; ssl_certificate_key key.pem;
       ${recipe.replaceAll("http://127.0.0.1:7700", peer.url)} } }`,
  );
  // Started by root, its workers are another user.
  chmodSync(folder, 0o755);
  const nginx = spawn("/usr/sbin/nginx", ["-p", folder, "-c", "nginx.conf", "-e", "errors"], { stdio: "inherit" });
  onTestFinished(() => stop(nginx, "SIGTERM"));
  await expect.poll(() => once(connect(port, "127.0.0.1").end(), "connect")).toEqual([]);
  const address = `https://hut:${port}/notes/`;
  const { link } = JSON.parse(await peer.command("people", "add", "mate", "--address", address, "--json"));
  const page = await (await newProfile({ ignoreHTTPSErrors: true })).newPage();
  await page.goto(`${link}&to=${encodeURIComponent(docLink("ice/plan.md").slice(1))}`);
  return { peer, page, address };
}

test("with the manual's recipe a person signs in, types, previews and reads history, under a path", async () => {
  const { peer, page, address } = await behindNginx(RECIPE);
  await page.locator(".cm-content").press("ControlOrMeta+End");
  await page.keyboard.type(" to go");
  await peer.comesToShow("ice/plan.md", "Sledge ready to go");
  await page.keyboard.press("ControlOrMeta+e");
  await page.locator(".preview").getByText("Sledge ready to go").waitFor();
  await page.goto(address.slice(0, -1) + historyLink("ice/plan.md"));
  await comesToSay(page, "to go");
  expect(await page.getByText("proxy").count()).toBe(0);
});

test.each([
  ["keeps the Host header to itself", / *proxy_set_header Host.*/, "", /proxy must pass the Host header/],
  ["passes no WebSockets", / *proxy_set_header Upgrade.*/, "", /proxy does not pass WebSockets/],
  ["decodes slashes", /\$driftline_path;/, "/;", /proxy changes %2F/],
  ["asks for a password itself", "proxy_http_version", "if ($http_authorization) { return 401; } $&", /Authorization/],
])("the page says so if the proxy %s", async (_, part, instead, words) => {
  expect(RECIPE).toMatch(part);
  const { page } = await behindNginx(RECIPE.replace(part, instead));
  await comesToSay(page, words);
  await isUsable(page);
});
