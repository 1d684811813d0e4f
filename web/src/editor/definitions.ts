// Markdown hides a line that defines a link, and a log's "[14:00]: #3 (pump failed)" is one. So a definition is hidden
// only if a link stands in for it.

import type { StateCore, Token } from "markdown-it";

/** Before the inline pass: gives each definition a paragraph with its text. */
export function showDefinitions(state: StateCore): void {
  let lines: string[] | undefined;
  state.tokens = state.tokens.flatMap((token) => {
    if (token.type !== "reference_definition") return token;
    const { map, meta } = token;
    const source = (lines ??= state.src.split("\n")).slice(...map!).join("\n");
    const text = Object.assign(new state.Token("text", "", 0), { content: source.slice(source.indexOf("[")) });
    return [
      Object.assign(new state.Token("definition_open", "p", 1), { map, meta }),
      Object.assign(new state.Token("inline", "", 0), { map, children: [text] }),
      new state.Token("definition_close", "p", -1),
    ];
  });
}

/** A colon follows the link that opens `at` that place, so it is the label of another line of the log. */
function isLabel(tokens: Token[], at: number): boolean {
  while (tokens[at].type !== "link_close") at++;
  return tokens[at + 1]?.content.startsWith(":") ?? false;
}

/** After the inline pass. A link uses only the first definition of its label, and a title would not show on paper. */
export function hideUsedDefinitions(state: StateCore): void {
  const standsIn = (token: Token, at: number, all: Token[]) =>
    token.type === "image" || (token.type === "link_open" && !token.attrGet("title") && !isLabel(all, at));
  const links = state.tokens.flatMap(({ children }) => children?.filter(standsIn) ?? []);
  const used = new Set(links.map(({ meta }) => meta?.label));
  let hiddenUntil = 0;
  state.tokens = state.tokens.filter(({ type, meta }, index) => {
    if (type === "definition_open" && used.delete(meta!.label)) hiddenUntil = index + 3;
    return index >= hiddenUntil;
  });
}
