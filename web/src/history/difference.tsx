// Two texts in one, with who typed or deleted each passage.

import { useState } from "preact/hooks";
import { count, utc } from "../format";
import { useAction } from "../parts/hooks";
import { useSome } from "../parts/some";
import { Problem } from "../peer/api";
import type { Part } from "../peer/types";
import { PutBackDialog } from "./dialogs";

/** How much is shown at each end of a long passage: of one that is the same in both texts, and of any other. */
const CONTEXT = { lines: 3, characters: 300 };
const LONGEST = { lines: 1000, characters: 50_000 };

interface Props {
  parts: Part[];
  isWhole: boolean;
  putBack?: (deletion: string, replacing?: string) => Promise<void>;
}

export function Difference({ parts, isWhole, putBack }: Props) {
  const { shown, more } = useSome(parts, 500);
  if (parts.length === 0) return <p class="faint">The text is empty.</p>;
  return (
    <>
      <div class="difference">
        {shown.map((part, index) => {
          const reach = part.kind === "same" && !isWhole && parts.length > 1 ? CONTEXT : LONGEST;
          const ends = { head: reach === LONGEST || index > 0, tail: reach === LONGEST || index < parts.length - 1 };
          const text = <Folded text={part.text} reach={reach} {...ends} />;
          if (part.kind === "same") return text;
          const Tag = part.kind === "added" ? "ins" : "del";
          return (
            <>
              <Credit part={part} putBack={putBack} />
              <Tag>{text}</Tag>
            </>
          );
        })}
      </div>
      {more}
    </>
  );
}

function Credit({ part: { kind, text, author, at, deletion }, putBack }: { part: Part; putBack: Props["putBack"] }) {
  const action = useAction();
  const [isBack, setBack] = useState(false);
  const [instead, setInstead] = useState<string>();
  const when = utc(at!);
  async function attempt(replacing?: string) {
    try {
      await putBack!(deletion!, replacing);
      setInstead(undefined);
      setBack(true);
    } catch (error) {
      if (!(error instanceof Problem && error.instead)) throw error;
      setInstead(error.instead);
    }
  }
  return (
    <>
      <span class={`credit ${kind}`} title={`${kind === "added" ? "Typed" : "Deleted"} by ${author} on ${when}`}>
        <bdi>{author}</bdi> {when.slice(11, 16)}
        {deletion && putBack && !isBack && (
          <button class="inline" onClick={() => action.run(attempt)}>
            Put back
          </button>
        )}
        {isBack && <b role="status">It is back</b>}
        {action.error && <b role="alert">{action.error}</b>}
      </span>
      {instead && putBack && (
        <PutBackDialog text={text} instead={instead} putBack={attempt} onClose={() => setInstead(undefined)} />
      )}
    </>
  );
}

/** The middle of a long text is behind a button. Without `head` or `tail`, so is that end. */
function Folded({ text, reach, head, tail }: { text: string; reach: typeof CONTEXT; head: boolean; tail: boolean }) {
  const [isOpen, setOpen] = useState(false);
  const front = head ? text.slice(0, reach.characters).split("\n", reach.lines).join("\n") : "";
  const back = tail ? text.slice(-reach.characters).split("\n").slice(-reach.lines).join("\n") : "";
  const left = text.length - front.length - back.length;
  if (isOpen || left < CONTEXT.characters) return <>{text}</>;
  return (
    <>
      {front.replace(/[\ud800-\udbff]$/, "")}
      <button class="quiet fold" onClick={() => setOpen(true)}>
        Show {count(left, "more character")}
      </button>
      {back.replace(/^[\udc00-\udfff]/, "")}
    </>
  );
}
