import { readFileSync } from "node:fs";
import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { files } from "../src/client";
import { fileLink, previewLink } from "../src/route";
import { comesToSay, isUsable, newProfile, openDoc, PHONE, visit } from "./support/browser";
import { lonePeer, stationAndShip } from "./support/fleet";

const DOC = "manual/pump.md";

/** Noise, which does not compress. Its left half is red. */
async function photograph(
  page: Page,
  width: number,
  height: number,
  type = "image/jpeg",
): Promise<Buffer<ArrayBuffer>> {
  const address = await page.evaluate(
    ({ type, ...size }) => {
      const canvas = Object.assign(document.createElement("canvas"), size);
      const image = new ImageData(size.width, size.height);
      const isRed = (at: number) => at % 4 === 0 && (at >> 2) % size.width < size.width / 2;
      image.data.forEach((_, at) => (image.data[at] = at % 4 === 3 || isRed(at) ? 255 : ((at * at) % 9973) % 64));
      canvas.getContext("2d")!.putImageData(image, 0, 0);
      return canvas.toDataURL(type, 0.98);
    },
    { width, height, type },
  );
  return Buffer.from(address.split(",")[1], "base64");
}

/** With a camera's note that it must be turned a quarter to the right. */
function onItsSide(jpeg: Buffer): Buffer {
  const note = "ffe10022" + "457869660000" + "4d4d002a00000008" + "0001" + "011200030000000100060000" + "00000000";
  return Buffer.concat([jpeg.subarray(0, 2), Buffer.from(note, "hex"), jpeg.subarray(2)]);
}

const sizeOf = (page: Page, name: string | RegExp) =>
  expect.poll(() =>
    page.getByRole("img", { name }).evaluate((it: HTMLImageElement) => [it.naturalWidth, it.naturalHeight]),
  );

test("the preview draws pictures by path and by name, also on paper, and follows a replacement", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "![The valve](img/valve%201.jpg)\n\n![[valve 1.jpg|20]]\n");
  const page = await visit(peer, previewLink(DOC), await newProfile(PHONE));
  await page.getByRole("link", { name: "The valve" }).waitFor();
  const { hash } = await files(peer).put("manual/img/valve 1.jpg", new Blob([await photograph(page, 600, 30)]));
  await sizeOf(page, "The valve").toEqual([600, 30]);
  await sizeOf(page, "valve 1.jpg").toEqual([600, 30]);
  expect((await page.getByRole("img", { name: "valve 1.jpg" }).boundingBox())!.width).toBe(20);
  await isUsable(page);
  await files(peer).put("manual/img/valve 1.jpg", new Blob([await photograph(page, 50, 60)]), hash);
  await page.emulateMedia({ media: "print" });
  await sizeOf(page, "The valve").toEqual([50, 60]);
});

test.each(["paste", "drop"])(
  "a photograph that comes by a %s is shrunk, upright, and keeps its original",
  async (way) => {
    const peer = await lonePeer();
    await peer.create(DOC, "Leak\n");
    const page = await openDoc(peer, DOC);
    const original = onItsSide(await photograph(page, 2000, 1000));
    await page.locator(".cm-content").evaluate(
      (editor, [way, base64]) => {
        const data = new DataTransfer();
        const bytes = Uint8Array.from(atob(base64), (it) => it.charCodeAt(0));
        data.items.add(new File([bytes], "seal (aft).jpg", { type: "image/jpeg" }));
        const options = { clipboardData: data, dataTransfer: data, clientX: 600, clientY: 500, cancelable: true };
        editor.dispatchEvent(way === "paste" ? new ClipboardEvent(way, options) : new DragEvent(way, options));
      },
      [way, original.toString("base64")],
    );
    await peer.comesToShow(DOC, "Leak\n![seal (aft).jpg](seal%20%28aft%29.jpg)\n");
    await page.keyboard.press("ControlOrMeta+e");
    await sizeOf(page, /seal/).toEqual([800, 1600]);
    const reds = await page.getByRole("img", { name: /seal/ }).evaluate((image: HTMLImageElement) => {
      const pen = new OffscreenCanvas(2, 2).getContext("2d")!;
      pen.drawImage(image, 0, 0, 2, 2);
      return [0, 1].map((y) => pen.getImageData(1, y, 1, 1).data[0] > 128);
    });
    expect(reds).toEqual([true, false]);
    await page.getByRole("img", { name: /seal/ }).click();
    const saving = page.waitForEvent("download");
    await page.getByRole("button", { name: /^download \d/ }).click();
    expect(readFileSync(await (await saving).path()).equals(original)).toBe(true);
  },
);

test("neither an SVG nor an HTML file runs in the page's origin, whatever it is called", async () => {
  const peer = await lonePeer();
  const script = "<script>localStorage.ran = 1</script>";
  const svg = `<svg xmlns="http://www.w3.org/2000/svg" width="8" height="9">${script}</svg>`;
  for (const [path, text] of Object.entries({ "a.svg": svg, "a.html": script, "a.png": svg }))
    await files(peer).put(path, new Blob([text]));
  const page = await visit(peer, fileLink("a.svg"), await newProfile({ bypassCSP: true }, /Storage is disabled/));
  await sizeOf(page, "a.svg").toEqual([8, 9]);
  const tab = await page.context().newPage();
  await tab.goto((await page.getByRole("img", { name: "a.svg" }).getAttribute("src"))!).catch(() => {});
  expect(await tab.evaluate(() => origin)).toBe("null");
  await page.evaluate((link) => (location.hash = link), fileLink("a.html"));
  await comesToSay(page, "The page cannot show this file");
  await page.evaluate((link) => (location.hash = link), fileLink("a.png"));
  await comesToSay(page, "This browser cannot draw it");
  expect(await page.evaluate(() => localStorage.ran)).toBeUndefined();
});

test("a link opens a PDF at its page", async () => {
  const [peer, profile] = [await lonePeer(), await newProfile()];
  await profile.addInitScript(() => Object.defineProperty(navigator, "pdfViewerEnabled", { value: true }));
  await files(peer).put("manual/parts.pdf", new Blob(["%PDF-1.4"]));
  await peer.create(DOC, "[Parts](parts.pdf#page=3)");
  const page = await visit(peer, previewLink(DOC), profile);
  await page.locator('a[href^="#/file"]').click();
  expect(await page.locator("iframe").getAttribute("src")).toMatch(/^blob:.*#page=3$/);
});

test("a file is added, renamed, deleted and restored", async () => {
  const peer = await lonePeer();
  const page = await visit(peer, "#/", await newProfile({ ...PHONE, colorScheme: "dark" }));
  await page.locator("input[type=file]").setInputFiles({ name: "a.zip", mimeType: "", buffer: Buffer.from("PK") });
  const link = page.getByRole("link", { name: "a.zip" });
  await link.waitFor();
  await isUsable(page);
  await link.click();
  await page.getByRole("button", { name: "Rename" }).click();
  await page.getByLabel("New name").fill("spares/b.zip");
  await page.keyboard.press("Enter");
  await page.getByRole("heading", { name: "b.zip" }).waitFor();
  await isUsable(page);
  for (const name of ["Delete", "Move to the trash"]) await page.getByRole("button", { name }).click();
  await page.getByRole("link", { name: "Trash", exact: true }).first().click();
  await page.getByRole("button", { name: "Restore" }).click();
  await page.getByRole("heading", { name: "b.zip" }).waitFor();
  expect(await (await files(peer).get("spares/b.zip")).text()).toBe("PK");
  await expect(files(peer).put("spares/b.zip", new Blob(["other"]))).rejects.toMatchObject({ code: "name-taken" });
});

test("a metered site is shown a picture's size, and fetches it at a click", async () => {
  const { station, ship } = await stationAndShip();
  await ship.restartWith((settings) => `metered = true\n${settings.replace(/^metered.*/m, "")}`);
  await station.create(DOC, "![The valve](valve.jpg)");
  const page = await visit(ship, previewLink(DOC));
  await page.getByRole("link", { name: "The valve" }).waitFor();
  await files(station).put("manual/valve.jpg", new Blob([await photograph(page, 700, 500)]));
  const button = page.getByRole("button", { name: /^Fetch \d+ kB/ });
  await button.waitFor();
  await isUsable(page);
  expect((await files(ship).list())[0].here).toBe(false);
  await button.click();
  await sizeOf(page, "The valve").toEqual([700, 500]);
});

const pdf = (name: string) => ({ name, mimeType: "application/pdf", buffer: Buffer.from(`%PDF ${name}`) });

test("the status line calls nothing safe while a file is on this laptop only", async () => {
  const { station, ship } = await stationAndShip();
  await station.restartWith((settings) => `metered = true\n${settings.replace(/^metered.*/m, "")}`);
  await ship.create(DOC, "Leak\n");
  const page = await openDoc(ship, DOC);
  await comesToSay(page, "Held by everyone");
  await page.locator("input[type=file]").setInputFiles(pdf("parts.pdf"));
  await expect.poll(() => station.text(DOC)).toContain("(parts.pdf)");
  await comesToSay(page, "The text has left, and 1 file has not");
  expect(await page.locator(".save-state").getAttribute("data-stage")).toBe("this-peer");
  await station.ask("POST", "/files/manual%2Fparts.pdf/fetch");
  await comesToSay(page, "Held by everyone");
});

test("a file gets its link though its document is left during the upload", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "Leak");
  const page = await openDoc(peer, DOC);
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  await page.route(/files\/manual/, (route) => released.then(() => route.continue()));
  await page.locator("input[type=file]").setInputFiles(pdf("parts.pdf"));
  await comesToSay(page, "Adding parts.pdf");
  await page.evaluate(() => (location.hash = "#/fleet"));
  await page.locator(".cm-content").waitFor({ state: "detached" });
  release();
  await peer.comesToShow(DOC, "Leak\n[parts.pdf](parts.pdf)\n");
});

test("a long screenshot stays readable, and its original is downloaded as what it is", async () => {
  const peer = await lonePeer();
  await peer.create(DOC, "Forecast\n");
  const page = await openDoc(peer, DOC);
  const buffer = await photograph(page, 1000, 5000, "image/png");
  const [chooser] = await Promise.all([
    page.waitForEvent("filechooser"),
    page.getByRole("button", { name: "Attach" }).click(),
  ]);
  await chooser.setFiles({ name: "forecast.png", mimeType: "image/png", buffer });
  await peer.comesToShow(DOC, "Forecast\n![forecast.jpg](forecast.jpg)\n");
  await page.keyboard.press("ControlOrMeta+e");
  await sizeOf(page, /forecast/).toEqual([800, 4000]);
  await page.getByRole("img", { name: /forecast/ }).click();
  const saving = page.waitForEvent("download");
  await page.getByRole("button", { name: /^download \d/ }).click();
  expect((await saving).suggestedFilename()).toBe("original-forecast.png");
});

test("Replace shrinks a photograph and asks before another kind of file, and Restore gives the name back", async () => {
  const peer = await lonePeer();
  for (const path of ["a.jpg", "b.pdf"]) await files(peer).put(path, new Blob([path]));
  const page = await visit(peer, fileLink("a.jpg"));
  const photo = { name: "new.jpg", mimeType: "image/jpeg", buffer: await photograph(page, 2000, 1000) };
  await page.locator("input[type=file]").setInputFiles(photo);
  await sizeOf(page, "a.jpg").toEqual([1600, 800]);
  await page.evaluate((link) => (location.hash = link), fileLink("b.pdf"));
  await page.getByRole("heading", { name: "b.pdf" }).waitFor();
  await page.locator("input[type=file]").setInputFiles(photo);
  await comesToSay(page, "new.jpg is another kind of file");
  await page.getByRole("button", { name: "Replace all the same" }).click();
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await page.evaluate(() => (location.hash = "#/trash"));
  await page.getByRole("listitem").filter({ hasText: "b.pdf" }).getByRole("button", { name: "Restore" }).click();
  await page.getByRole("dialog").getByRole("button", { name: "Restore" }).click();
  await page.getByRole("heading", { name: "b.pdf" }).waitFor();
  expect(await (await files(peer).get("b.pdf")).text()).toBe("b.pdf");
});

test("two versions of a file need attention, and the one that is kept has the name", async () => {
  const { station, ship, link } = await stationAndShip();
  link.isCut = true;
  for (const peer of [station, ship]) await files(peer).put("parts.pdf", new Blob([peer.name]));
  link.isCut = false;
  const page = await visit(station, "#/attention");
  await page.getByRole("link", { name: "parts.pdf", exact: true }).click();
  const kept = (await files(station).list()).find((it) => it.rival_of)!;
  for (const name of ["Delete", "Move to the trash"]) await page.getByRole("button", { name }).click();
  await expect
    .poll(async () => (await files(station).list()).map((it) => [it.path, it.hash]))
    .toEqual([["parts.pdf", kept.hash]]);
});
