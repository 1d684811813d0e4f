// After an error that nothing caught, the editor may show text that the peer was never sent. From then on the page
// takes no typing, and calls nothing saved.

import { signal } from "@preact/signals";

/** What was thrown first. */
export const failure = signal<string>();

export function watchForFailure(): void {
  addEventListener("error", ({ error }) => {
    // A browser's own complaints, such as about a resize loop, have no `error`.
    if (error) failure.value ??= String(error);
  });
}
