import { expect, test } from "vitest";
import { renderBounded, renderMarkdown } from "./render";

test.each([
  "<script>alert(1)</script>",
  "<img src=x onerror=alert(1)>",
  "[a](javascript:alert(1))",
  "[a](JaVa&#115;cript:alert(1))",
  "<javascript:alert(1)>",
  "[a](data:text/html,x)",
  "[a](#token=theirs)",
  "![a](/v1/status)",
  '```"><script>\nx\n```',
])("hostile text %j makes no active element", (text) => {
  expect(renderMarkdown(text)).not.toMatch(/<(?!\/?(p|pre|code)\b)/);
});

test("an image is only a link, and links open apart from the page", () => {
  const html = renderMarkdown("![floe](https://example.org/floe.png)");
  expect(html).toContain('<a href="https://example.org/floe.png" target="_blank" rel="noopener noreferrer">floe</a>');
});

const hrefs = (text: string) =>
  Array.from(renderMarkdown(text, "logs/ice.md").matchAll(/<a href="(.*?)"/g), ([, href]) => href);

test.each([
  ["radio.md", "logs%2Fradio.md&amp;preview="],
  ["../plans/./météo%20day.md#Föhn", "plans%2Fm%C3%A9t%C3%A9o%20day.md&amp;preview=f%C3%B6hn"],
  ["#stakes", "logs%2Fice.md&amp;preview=stakes"],
  ['<a"b&token=x>', "logs%2Fa%22b%26token%3Dx&amp;preview="],
])("a link to %s leads to a document's preview", (url, address) => {
  expect(hrefs(`[a](${url})`)).toEqual([`#/doc?name=${address}`]);
});

test.each(["../../x", "//example.org", "/v1/status", "plans/", "#/fleet", "#code=1", "java\tscript:x", "file:x"])(
  "%j is no link",
  (url) => expect(hrefs(`[a](<${url}>)`)).toEqual([]),
);

test("headings that read alike have different anchors, and none has an id", () => {
  const html = renderMarkdown('# Search\n# *Search*\n# "><b onclick=`x`>');
  const anchors = Array.from(html.matchAll(/data-anchor="(.*?)"/g), ([, anchor]) => anchor);
  expect(anchors).toEqual(["search", "search-1", "b-onclickx"]);
  expect(html).not.toMatch(/ id=|<b/);
});

test("a checkbox knows where it is in the text, whatever the line ends", () => {
  const text = "🐧\r\n\r- [ ] a\r\n  > 1. [xx] b\n-\n  [X]\n\n```\n- [ ] c\n```\n[ ] d\n- [x](e)\n- # [ ] f";
  const boxes = Array.from(renderMarkdown(text).matchAll(/data-offset="(\d+)"( checked)?/g));
  expect(boxes.map(([, offset, checked]) => [Number(offset), Boolean(checked)])).toEqual([
    [text.indexOf("[ ] a"), false],
    [text.indexOf("[xx]"), true],
    [text.indexOf("[X]"), true],
  ]);
});

test("a checkbox's label cannot leave its attribute", () => {
  expect(renderMarkdown('- [ ] " onfocus="alert(1)')).toContain('aria-label="&quot; onfocus=&quot;alert(1)"');
});

test("a line of a log is not taken for the definition of a link", () => {
  expect(renderMarkdown("[14:00]: Calm")).toContain("[14:00]: Calm");
  expect(renderMarkdown("[Cargo][1]\n\n[1]: cargo.md")).toContain(">Cargo</a>");
});

test("a little text that makes a million cells is cut short", () => {
  const table = `${"|a".repeat(250)}|\n${"|-".repeat(250)}|\n${"|a|\n".repeat(250)}\n`;
  const { html, isCutShort } = renderBounded(table.repeat(16), "log.md", true);
  expect([isCutShort, html.split("<td").length < 100_000]).toEqual([true, true]);
});

test("a very long line is broken, and loses nothing", () => {
  const text = "א1 🐧& ".repeat(10_000).trim();
  const lines = renderBounded(text, "log.md", false).html.split('<span class="split"></span>');
  expect(Math.max(...lines.map(({ length }) => length))).toBeLessThan(5000);
  expect(lines.every((line) => line.isWellFormed())).toBe(true);
  expect(lines.join("")).toBe(renderMarkdown(text));
});
