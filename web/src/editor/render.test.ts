import { expect, test } from "vitest";
import { renderMarkdown } from "./render";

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
