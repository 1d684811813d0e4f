// A request that has gone to the council cannot be taken back. The peer's warnings show it until it is decided. If it
// fails after its dialog is closed, a line above every page says so.

import { signal } from "@preact/signals";
import { Sentence } from "../parts/sentence";
import { explain, Problem } from "../peer/api";

export const NO_WAY_BACK = "The council has been asked, and that cannot be cancelled. It takes effect once they agree.";

/** What to say, by what was asked. */
const requests = signal(new Map<string, string>());

function say(request: string, words?: string): void {
  const next = new Map(requests.value);
  if (words === undefined) next.delete(request);
  else next.set(request, words);
  requests.value = next;
}

export function followUndecided(request: string, decision: Promise<unknown>): void {
  say(request);
  decision.catch((error) => {
    if (!(error instanceof Problem && error.code === "undecided")) say(request, explain(error));
  });
}

export function Undecided() {
  return [...requests.value].map(([request, words]) => (
    <p key={request} class="notice waiting">
      <b>{request}:</b> <Sentence text={words} />{" "}
      <button class="inline" onClick={() => say(request)}>
        Hide this
      </button>
    </p>
  ));
}
