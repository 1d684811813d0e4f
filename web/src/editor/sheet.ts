// The preview's elements. A new drawing changes only those whose text has changed, so the others keep their selection,
// focus and layout. Which block is which follows from the exact changes to the text, and never from how they look.

import { type ChangeDesc, MapMode } from "@codemirror/state";
import { countWhile } from "../sync/runs";
import type { Block } from "./blocks";

export interface Drawn extends Block {
  element: HTMLElement;
  content: string | Drawn[];
}

/** Where the character at `offset` has got to. Null if it is deleted. */
export const tracked = (changes: ChangeDesc, offset: number) => changes.mapPos(offset, 1, MapMode.TrackAfter);

export class Sheet {
  private blocks: Drawn[] = [];
  private readonly byElement = new WeakMap<Element, Drawn>();

  constructor(readonly element: HTMLElement) {}

  /** `changes` lead from the text of the last drawing to that of this one. */
  draw(blocks: Block[], changes: ChangeDesc): void {
    this.blocks = this.drawInside(this.element, this.blocks, blocks, changes);
  }

  leafAt(offset: number): Drawn | undefined {
    return this.descend((blocks) => countWhile(blocks, ({ from }) => from <= offset) - 1);
  }

  /** The first that reaches below `y` on the screen. */
  leafAtHeight(y: number): Drawn | undefined {
    return this.descend((blocks) => countWhile(blocks, ({ element }) => element.getBoundingClientRect().bottom <= y));
  }

  leafOf(box: HTMLInputElement): Drawn {
    return this.byElement.get(box.parentElement!)!;
  }

  private descend(choose: (blocks: Drawn[]) => number): Drawn | undefined {
    let leaf: Drawn | undefined;
    for (let inside: Drawn["content"] = this.blocks; typeof inside !== "string" && inside.length > 0;) {
      leaf = inside[Math.max(0, Math.min(inside.length - 1, choose(inside)))];
      inside = leaf!.content;
    }
    return leaf;
  }

  private drawInside(parent: HTMLElement, old: Drawn[], blocks: Block[], changes: ChangeDesc): Drawn[] {
    let passed = 0;
    let previous: HTMLElement | undefined;
    const drawn = blocks.map((block, index) => {
      const [first, end] = [passed, blocks[index + 1]?.from ?? Infinity];
      while (passed < old.length && changes.mapPos(old[passed].from, 1) < end) passed++;
      const within = old.slice(first, passed);
      const alike = within.filter(({ tag }) => tag === block.tag);
      // A box must not pass for another, since it may have the focus.
      const kept =
        alike.find(({ from }) => tracked(changes, from) !== null) ?? alike.find(({ box }) => box === undefined);
      for (const other of within) if (other !== kept) other.element.remove();
      const next = this.drawOver(kept, block, changes);
      if (!kept) parent.insertBefore(next.element, previous ? previous.nextSibling : parent.firstChild);
      previous = next.element;
      return next;
    });
    for (const { element } of old.slice(passed)) element.remove();
    return drawn;
  }

  private drawOver(old: Drawn | undefined, block: Block, changes: ChangeDesc): Drawn {
    const { element, attributes, content: was } = old ?? { element: document.createElement(block.tag), attributes: [] };
    if (String(attributes) !== String(block.attributes)) {
      for (const [name] of attributes) element.removeAttribute(name);
      for (const [name, value] of block.attributes) element.setAttribute(name, String(value));
    }
    let content: Drawn["content"];
    if (typeof block.content === "string") {
      content = block.content;
      if (content !== was) element.innerHTML = content;
    } else {
      if (typeof was === "string") element.replaceChildren();
      content = this.drawInside(element, Array.isArray(was) ? was : [], block.content, changes);
    }
    const drawn = { ...block, element, content };
    this.byElement.set(element, drawn);
    return drawn;
  }
}
