// Opens a document in Chromium, stops its peer, types, and prints what the page has then stored in the browser.
//
//     node rigs/upgrade/draft.mjs SIGN-IN-LINK PID TEXT
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";
import { resolve } from "node:path";

/** @type {typeof import("playwright-core")} */
const { chromium } = createRequire(resolve("web/package.json"))("playwright-core");
const [link, pid, text] = process.argv.slice(2);

const executablePath = execFileSync("web/find-chromium", { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--no-proxy-server"] });
const page = await browser.newPage();
page.setDefaultTimeout(180_000);
await page.goto(link);
await page.locator(".cm-content").press("ControlOrMeta+End");
process.kill(Number(pid), "SIGTERM");
await page.getByText("Driftline is not running").first().waitFor();
await page.keyboard.insertText(text);
await page.waitForFunction(() => Object.keys(localStorage).some((key) => key.includes("draft")));
console.log(await page.evaluate(() => JSON.stringify({ ...localStorage })));
await browser.close();
