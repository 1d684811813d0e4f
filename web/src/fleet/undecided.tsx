// A request that has gone to the council cannot be taken back. The peer's warnings show it until it is decided. If it
// fails after its dialog is closed, a line above every page says so.

import { signal } from "@preact/signals";
import { Sentence } from "../parts/sentence";
import { Problem } from "../peer/api";

export const NO_WAY_BACK = "The council has been asked, and that cannot be cancelled. It takes effect once they agree.";

/** What to say, by what was asked. */
const requests = signal(new Map<string, string>());

function say(request: string, words?: string): void {
  const next = new Map(requests.value);
  if (words === undefined) next.delete(request);
  else next.set(request, words);
  requests.value = next;
}

/** What was said of an earlier try is out of date. */
export function forgetFailure(request: string): void {
  say(request);
}

export function followUndecided(request: string, decision: Promise<unknown>): void {
  const unanswered = "That got no answer. Unless Fleet shows it as done or waiting, give the order again.";
  decision.catch((error) => say(request, error instanceof Problem ? error.message : unanswered));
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
