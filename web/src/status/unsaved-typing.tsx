// The one list of typing that is in no document and no editor. It is above every page until it is empty.

import { useComputed } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { number, utc } from "../format";
import { CopyButton } from "../parts/copy-button";
import { Some } from "../parts/some";
import { contact } from "../peer/status";
import { docLink } from "../route";
import type { Typing } from "../sync/hunks";
import { thisTab } from "../sync/this-tab";
import type { Reason } from "../sync/unsaved";
import "./unsaved-typing.css";

/** Of one piece. Copying takes all of it. */
const MOST_DRAWN = 20_000;

const REASONS = {
  "no-place": "Its place has been deleted, moved or taken by another entry, or this laptop lacks it for now.",
  unknown: "It may have been saved. Look in the document before you put it back.",
  "taken-back": "You deleted some of this, but another tab may have saved all of it. Look in the document.",
  "taken-back-in-part":
    "This is only the end of what you typed. You deleted some, but another tab may have saved all. Look in the document.",
  "other-peer": "It was typed before Driftline was set up anew at this address.",
  "other-person": "Someone else typed it, and was signed out. Look in the document for any part that was saved.",
};

function why(reason: Reason): string {
  return typeof reason === "string" ? REASONS[reason] : `It was refused: ${reason.refused}.`;
}

export function UnsavedTyping() {
  const entries = thisTab.unsaved.entries.value;
  // Only a count, so that this is not drawn again at every keystroke.
  const waitingCount = useComputed(() => waiting().length).value;
  const total = entries.length + waitingCount;
  if (total === 0) return <div />;
  return (
    <details class="unsaved" open>
      <summary>
        <b>Unsaved typing{total > 1 && ` (${number(total)})`}.</b> It is only in this browser.
      </summary>
      <ul tabIndex={0} aria-label="Unsaved typing">
        {waitingCount > 0 &&
          waiting().map(({ name, refusal, replica }) => (
            <Entry doc={name.value} typing={replica.hunks()}>
              {contact.value === "signed-out"
                ? "You are signed out, so it is not saved. It will be only if you sign in again."
                : `It will be saved as soon as Driftline can${refusal.value ? `: ${refusal.value.detail}` : ""}.`}
            </Entry>
          ))}
        <Some of={entries.toReversed()} first={20}>
          {(shown) =>
            shown.map(({ id, doc, at, reason, typing }) => (
              <Entry key={id} doc={doc} typing={typing} discard={() => thisTab.unsaved.discard(id)}>
                {utc(at / 1000)}. {why(reason)}
              </Entry>
            ))
          }
        </Some>
      </ul>
    </details>
  );
}

function waiting() {
  return thisTab.pending.value.filter((session) => session.isWaiting.value);
}

function Entry(props: { doc: string; typing: Typing[]; discard?: () => void; children: ComponentChildren }) {
  const { doc, typing, discard } = props;
  const [isAsking, setAsking] = useState(false);
  const texts = typing.map(({ text }) => text).filter((text) => text !== "");
  return (
    <li>
      <div class="about">
        <a href={docLink(doc)}>{doc}</a>
        <span class="faint">{props.children}</span>
        {texts.length > 0 && <CopyButton text={texts.join("\n")} />}
        {discard && (
          <button onClick={() => (isAsking ? discard() : setAsking(true))} onBlur={() => setAsking(false)}>
            {isAsking ? "Discard for good" : "Discard"}
          </button>
        )}
      </div>
      <Some of={typing} first={20}>
        {(shown) => shown.map((piece) => <Piece {...piece} />)}
      </Some>
    </li>
  );
}

/** On the line where it was typed, as that was then. */
function Piece({ before, deleted, text, after }: Typing) {
  const drawn = text.slice(0, MOST_DRAWN).toWellFormed();
  return (
    <blockquote class="excerpt">
      {before.slice(before.lastIndexOf("\n", before.length - 2) + 1)}
      {deleted && <s>{deleted}</s>}
      {drawn && <mark>{drawn}</mark>}
      {text.length > MOST_DRAWN ? "… Copy it for the rest." : after.split("\n")[0]}
    </blockquote>
  );
}
