import { expect, test } from "vitest";
import type { Block } from "./blocks";
import { renderBounded } from "./render";

function htmlOf(content: Block["content"]): string {
  if (typeof content === "string") return content;
  const opening = ({ tag, attributes }: Block) => [tag, ...attributes.map(([name, value]) => `${name}="${value}"`)];
  return content.map((block) => `<${opening(block).join(" ")}>${htmlOf(block.content)}</${block.tag}>`).join("");
}

const leaves = (blocks: Block[]): Block[] =>
  blocks.flatMap((block) => (typeof block.content === "string" ? block : leaves(block.content)));

const renderMarkdown = (text: string, name = "") => htmlOf(renderBounded(text, name, false).blocks);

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
  const boxes = leaves(renderBounded(text, "", false).blocks).filter(({ content }) =>
    htmlOf(content).includes("<input"),
  );
  expect(boxes.map(({ box, content }) => [box, htmlOf(content).includes(" checked")])).toEqual([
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

test.each(["[14:00]: #3 (pump failed)", "[14:00]: weather.md", "[14:00]: https://example.org"])(
  "nor is %j, which nothing links to, left out",
  (line) => {
    expect(renderMarkdown(`${line}\n\n> ${line}`)).toBe(`<p>${line}</p><blockquote><p>${line}</p></blockquote>`);
  },
);

test("only the definition that a link uses is hidden", () => {
  expect(renderMarkdown("[1]\n\n[1]: cargo.md\n[1]: fuel.md").replace(/<.*?>/g, "")).toBe("1[1]: fuel.md");
});

test.each(["\n", "\r\n", "\r"])("front matter is a list of terms, behind a byte order mark and with %j", (end) => {
  const text = ["\ufeff---", "title: <Ice>", "by: ada", "---", "- [ ] Fuel"].join(end);
  const { blocks } = renderBounded(text, "", false);
  expect(blocks[0].content).toBe("<dt>title</dt><dd>&lt;Ice&gt;</dd><dt>by</dt><dd>ada</dd>");
  expect(leaves(blocks).map(({ box }) => box)).toEqual([undefined, text.indexOf("[")]);
});

test("prose between two rules is no front matter", () => {
  expect(renderMarkdown("---\nCalm.\nWind: none\n\n---")).toMatch(/^<hr>.*Calm/);
});

test("a little text that makes a million cells is cut short", () => {
  const table = `${"|a".repeat(250)}|\n${"|-".repeat(250)}|\n${"|a|\n".repeat(250)}\n`;
  const { blocks, isCutShort } = renderBounded(table.repeat(16), "log.md", true);
  expect([isCutShort, htmlOf(blocks).split("<td").length < 100_000]).toEqual([true, true]);
});

test("a very long line is broken, and loses nothing", () => {
  const text = "א1 🐧& ".repeat(10_000).trim();
  const lines = renderMarkdown(text).split('<span class="split"></span>');
  expect(Math.max(...lines.map(({ length }) => length))).toBeLessThan(5000);
  expect(lines.every((line) => line.isWellFormed())).toBe(true);
  expect(lines.join("")).toBe(`<p>${text.replaceAll("&", "&amp;")}</p>`);
});

test.each(["", "> "])("a cell that has no heading is shown, after %j", (prefix) => {
  const rows = ["| Tank | Litres |", "|-|-|", "| A \\| B | 40 | leaks | *badly* |", "C | 12 |"];
  const html = renderMarkdown(rows.map((row) => prefix + row).join("\n"));
  expect(html).toContain(">40 | leaks | <em>badly</em></td>");
  expect(html).toContain(">12</td>");
});

test("two lines of a log with one label both show", () => {
  expect(renderMarkdown("[14:00]: #3\n[14:00]: pump is off")).toMatch(/\[14:00\]: #3.*pump is off/);
});
