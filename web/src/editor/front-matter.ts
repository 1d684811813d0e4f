// The "key: value" lines between two "---" at the top of a file. Markdown would make a rule and a heading of them.

import type { Block } from "./blocks";

const LONGEST = 8000;
const FENCED = /^---[ \t]*(?:\r\n?|\n)(.*?)^(?:---|\.\.\.)[ \t]*$/msy;
const COMMENTS = /^(?:(?:#.*)?[\r\n])*$/;
const KEY = /^([\p{L}\p{N}_][\p{L}\p{N}_ -]*):(?=\s)/mu;

/** As a list of terms, with the length of the text that it stands for. `text` begins at `from` in its document. */
export function frontMatter(text: string, from: number, escape: (text: string) => string): [Block, number] | undefined {
  FENCED.lastIndex = 0;
  const [whole, inside = ""] = FENCED.exec(text.slice(0, LONGEST)) ?? [];
  const [beforeFirstKey, ...keysAndValues] = inside.split(KEY);
  if (!whole || !COMMENTS.test(beforeFirstKey) || keysAndValues.length === 0) return undefined;
  const cells = keysAndValues.map((cell, index) => [index % 2 ? "dd" : "dt", escape(cell.trim())]);
  if (beforeFirstKey.trim()) cells.unshift(["dt", ""], ["dd", escape(beforeFirstKey.trim())]);
  const content = cells.map(([tag, html]) => `<${tag}>${html}</${tag}>`).join("");
  return [{ from, tag: "dl", attributes: [["class", "front-matter"]], content }, whole.length];
}
