// Renders Markdown on a thread of its own, which can be stopped: for some texts the parser takes minutes.

import type { Names } from "./links";
import type { Rendered } from "./render";

/** After this the text is parsed in pieces, which is quick but can break a list or a table in two. */
const WHOLE_MS = 5000;
const IN_PIECES_MS = 120_000;

export class Renderer {
  private worker?: Worker;
  isInPieces = false;
  private deadline?: ReturnType<typeof setTimeout>;

  constructor(private readonly name: string) {}

  /** One at a time. Undefined if it failed, as it does if the peer is down and the browser lacks the worker's code. */
  async render(text: string, names?: Names): Promise<Rendered | undefined> {
    const result = await this.attempt(text, names);
    if (typeof result === "object") return result;
    this.stop();
    if (result === "failed" || this.isInPieces) return undefined;
    this.isInPieces = true;
    return this.render(text, names);
  }

  stop(): void {
    clearTimeout(this.deadline);
    this.worker?.terminate();
    this.worker = undefined;
  }

  private attempt(text: string, names?: Names): Promise<Rendered | "late" | "failed"> {
    const worker = (this.worker ??= new Worker(new URL("./render-worker.ts", import.meta.url), { type: "module" }));
    // A short text is never slow by its own fault.
    const patience = this.isInPieces || text.length < 8000 ? IN_PIECES_MS : WHOLE_MS;
    return new Promise<Rendered | "late" | "failed">((resolve) => {
      this.deadline = setTimeout(() => resolve("late"), patience);
      worker.onmessage = ({ data }) => resolve(data);
      worker.onerror = (event) => (event.preventDefault(), resolve("failed"));
      worker.postMessage([text, this.name, this.isInPieces, names]);
    }).finally(() => clearTimeout(this.deadline));
  }
}
