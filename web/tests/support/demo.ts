import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import type { BrowserContext, Page } from "playwright-core";
import { onTestFinished } from "vitest";
import { DRIFTLINE, stop } from "./fleet";

export async function startDemo(port = 0) {
  const demo = spawn(DRIFTLINE, ["demo", "--json", "--port", `${port}`], { stdio: ["ignore", "pipe", "inherit"] });
  const end = () => stop(demo, "SIGINT");
  onTestFinished(end);
  const [line] = await once(createInterface(demo.stdout), "line");
  const { url, token } = JSON.parse(line);
  return { address: `${new URL(url).origin}/#token=${token}`, end };
}

/** Starts `driftline demo`, and opens its guided page. */
export async function openTour(profile: BrowserContext, address?: string): Promise<Page> {
  address ??= (await startDemo()).address;
  const page = await profile.newPage();
  await page.goto(address);
  return page;
}

/** Presses a step's button, once the tour has stopped asking for patience. */
export async function takeStep(page: Page, button: string): Promise<void> {
  await page.getByRole("button", { name: button }).waitFor();
  await page.locator(".next small:empty").waitFor({ state: "attached" });
  await page.getByRole("button", { name: button }).click();
}
