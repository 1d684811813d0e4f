import { expect, test } from "vitest";
import { previewLink } from "../route";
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
  expect(lines.join("")).toBe(`<p dir="rtl">${text.replaceAll("&", "&amp;")}</p>`);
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

const HANDBOOK = {
  documents: ["m/a/ice.md", "m/a/Pump.md", "m/b/Pump.md", "m/b/Radio.md", "m/b/index.md", "n/Radio.md"],
  files: ["m/img/valve 1.png", "m/a/plan.pdf", "n/other.png"],
};
const inHandbook = (text: string) => htmlOf(renderBounded(text, "m/a/ice.md", false, HANDBOOK).blocks);

test.each([
  ["[[pump]]", "m/a/Pump.md", ""],
  ["[[Radio#Calls#Daily round|the round]]", "m/b/Radio.md", "daily-round"],
  ["[[b/Pump]]", "m/b/Pump.md", ""],
  ["[[#^step-one]]", "m/a/ice.md", "^step-one"],
  ["[[Not yet]]", "m/a/Not yet.md", ""],
  ["| a |\n|-|\n| [[Radio\\|call]] |", "m/b/Radio.md", ""],
  ["[a](Pump.md#Daily%20round)", "m/a/Pump.md", "daily-round"],
  ["[a](../b/)", "m/b/index.md", ""],
  ["[a](../../b/Radio/#calls)", "m/b/Radio.md", "calls"],
  ["[a](/b/Radio.md)", "m/b/Radio.md", ""],
  ["[a](Radio.md)", "m/a/Radio.md", ""],
  ['<a href="Pump.md" onclick="x">a</a>', "m/a/Pump.md", ""],
])("in a handbook, %j leads to %s", (text, name, anchor) => {
  expect(inHandbook(text)).toContain(`<a href="${previewLink(name, anchor).replace("&", "&amp;")}">`);
});

const box = (tone: string, title: string) =>
  `<div class="box${tone}" role="note"><p class="box-title">${title}</p><p>Do <strong>not</strong></p></div><p>After</p>`;

test.each([
  ["!!! danger\n\n\n    Do **not**\n\nAfter", box(" grave", "Danger")],
  ['??? warning "Hot"\n\tDo **not**\n\nAfter', box(" waiting", "Warning: Hot")],
  ['=== "Linux"\n\n    Do **not**\n\nAfter', box("", "Linux").replace('"box-title"', '$& data-anchor="tab-linux"')],
  ["> [!CAUTION]\n> Do **not**\n\nAfter", box(" grave", "Caution")],
  ["> [!tip]- A *hint*\n>\n> Do **not**\n\nAfter", box(" well", "A <em>hint</em>")],
  ["!!! pump failed", "<p>!!! pump failed</p>"],
  ["a<br/>b H<sub>2</sub>O <name> <i>", "<p>a<br>b H<sub>2</sub>O &lt;name&gt; &lt;i&gt;</p>"],
  ['<div class="grid" markdown>\n<kbd onclick="x">F2</kbd>\n</div>', "<p><kbd>F2</kbd></p>"],
  [
    "<figure markdown>\n    **Valve**\n    <figcaption>V2</figcaption>\n</figure>\nAfter",
    '<p><span class="line"><strong>Valve</strong></span><span class="line">V2</span></p><p>After</p>',
  ],
  ["<div>\n\n    code\n</div>\n    more", "<pre><code>code\n</code></pre><pre><code>more\n</code></pre>"],
  ["<!-- old\n\nstep -->\nGo %%later%%==now==, 5%% or 9%%", "<p>Go <mark>now</mark>, 5%% or 9%%</p>"],
  [
    '<a name="fig-1">Figure</a><ul><li>a</li></ul>',
    '<p><span data-anchor="fig-1"></span>Figure<ul><li>a</li></ul></p>',
  ],
  [":material-wrench:{ .lg }Tools\n{ #tools }", '<p data-anchor="tools">Tools</p>'],
  ["<!-- never closed\n\nGo", "<p>&lt;!-- never closed</p><p>Go</p>"],
  ['<a href="javascript:x">a</a>', "<p>&lt;a href=&quot;javascript:x&quot;&gt;a&lt;/a&gt;</p>"],
  ["-\tFuel\n-\tMail", "<ul><li>Fuel</li><li>Mail</li></ul>"],
  ["\ta\tb\n\tc\td", "<pre><code>a\tb\nc\td\n</code></pre>"],
  [
    "V2 أغلق الصمام\n\n- שלום\n- Fuel",
    '<p dir="rtl">V2 أغلق الصمام</p><ul dir="rtl"><li>שלום</li><li dir="ltr">Fuel</li></ul>',
  ],
])("%j is drawn as its author meant", (text, html) => expect(inHandbook(text)).toBe(html));

test("a checkbox in a box inside a list knows where it is", () => {
  const text = "1. Drain\n\n    !!! note\n\n        - [ ] Valve\n\n> [!todo]\n> - [ ] Hose";
  const boxes = leaves(renderBounded(text, "", false).blocks).flatMap(({ box }) => box ?? []);
  expect(boxes).toEqual([text.indexOf("[ ] V"), text.indexOf("[ ] H")]);
});

test("a footnote is linked to, and one that nothing refers to is still shown", () => {
  const html = inHandbook("45 Nm[^cold]\n\n[^cold]: When cold.\n[^spare]: In oil.\n[^empty]:");
  expect(html).toContain('preview=fn-1" class="footnote-mark">[1]</a>');
  expect(html).toMatch(/data-label="\[1\]" data-anchor="fn-1"><p>When cold.*data-label="\[spare\]"><p>In oil/);
});

test("pasted cells keep their columns, also under an empty corner", () => {
  const rows = inHandbook("Stock\n\tIn\tOut\nOil\t200\t\nOil\t\t300").matchAll(/<tr>(.*?)<\/tr>/gs);
  const cells = Array.from(rows, ([, row]) => Array.from(row.matchAll(/<td>(.*?)<\/td>/g), ([, cell]) => cell).join());
  expect(cells).toEqual([",In,Out", "Oil,200,", "Oil,,300"]);
});

test("front matter may begin with a comment, and a heading may choose its anchor", () => {
  const html = inHandbook("---\n# checked yearly\nrev: 3\n---\n# Tent { #shelter }");
  expect(html).toMatch(/^<dl.*checked yearly.*<dt>rev.*<h1 data-anchor="shelter">Tent<a/);
});

test("no mixture of the handbooks' marks fails to render, lets a tag through, or puts blocks out of order", () => {
  const marks = [
    "\n",
    "\n",
    "\n\n",
    "    ",
    "\t",
    "> ",
    "- ",
    "[ ] ",
    "# ",
    "!!! note",
    '??? tip "t"',
    "[!x]",
    "[^a]",
    "[^a]: ",
  ]
    .concat([
      "[[",
      "]]",
      "![",
      "](",
      ")",
      "[",
      "]",
      "|",
      "|-|",
      "a",
      "<!--",
      "-->",
      "%%",
      "<div>",
      "</a>",
      '<a href="b">',
    ])
    .concat(["<img src=a>", "<script>", "{ width=1 }", "^abcd", "[a]: b.md", "```", "ש"]);
  let state = 1;
  const draw = () => marks[(state = (state * 48271) % 0x7fffffff) % marks.length];
  for (let run = 0; run < 3000; run++) {
    const text = Array.from({ length: 25 }, draw).join("");
    const { blocks } = renderBounded(text, "a.md", false);
    const starts = leaves(blocks).map(({ from }) => from);
    expect(starts, JSON.stringify(text)).toEqual(starts.map(Number).sort((a, b) => a - b));
    expect(htmlOf(blocks), JSON.stringify(text)).not.toMatch(/<script|<img|href="(?!#\/doc)/);
  }
});

test.each([
  ["![A valve](../img/valve%201.png)", "A valve", ""],
  ['![](<valve 1.png>){ width="320" }', "", "320"],
  ["![2](../img/valve%201.png)", "2", ""],
  ["![[Valve 1.png|300]]", "", "300"],
  ['<img src="../../img/valve 1.png" alt=\'"x"\' width="50%">', "&quot;x&quot;", ""],
  ["![a][1]\n\n[1]: /img/valve%201.png", "a", ""],
])("%j draws the attachment", (text, alt, width) => {
  const data = `data-path="m/img/valve 1.png" data-alt="${alt}" data-width="${width}"`;
  expect(inHandbook(text)).toBe(`<p><attached-picture ${data}></attached-picture></p>`);
});

test("a PDF is linked to at its page, and a picture of another top folder stands in for none", () => {
  expect(inHandbook("![[plan.pdf#page=3]]")).toContain('href="#/file?path=m%2Fa%2Fplan.pdf&amp;page=3">plan.pdf<');
  expect(inHandbook("![](other.png)")).not.toContain("attached-picture");
});

test.fails.each([
  ['---\nclass: "[[Pump]]"\n---\nGo', "<a href="],
  ["Press ++enter++", "<kbd>"],
  ["> [!abstract] Related\n> -", 'class="box'],
])("known issue: the mark in %j is drawn", (text, html) => expect(inHandbook(text)).toContain(html));
