import { signal } from "@preact/signals";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { count, splitName } from "../format";
import { Empty } from "../parts/empty";
import { ask, explain, Problem } from "../peer/api";
import type { Found } from "../peer/types";
import { docLink, passageLink } from "../route";
import { countCodePoints } from "../sync/positions";
import { useRemembered } from "../visit";

const AT_FIRST = 50;
/** The peer cuts a hit's line off at this many characters on each side. */
const CONTEXT = 40;
const RETRY_MS = 1500;
const CATCHING_UP = "This laptop must catch up first. The results will come by themselves.";

const isTooEarly = (error: unknown) => error instanceof Problem && error.code === "joining";
const ellipsis = (context: string) => (countCodePoints(context) < CONTEXT ? "" : "…");

/** Enter was pressed on these words. Their best hit opens once their own results are drawn. */
export const wordsToOpen = signal<string>();

export function SearchResults({ words, hasFiles }: { words: string; hasFiles: boolean }) {
  const [limit, setLimit] = useRemembered("results", AT_FIRST);
  const [answer, setAnswer] = useState<{ words: string; limit: number; found: Found[]; error?: string }>();
  // One search at a time: whatever is typed meanwhile is asked for when the answer comes.
  const isAsking = useRef(false);
  useLayoutEffect(() => {
    if (isAsking.current || (answer?.words === words && answer.limit === limit)) return;
    isAsking.current = true;
    // One more tells whether there are more.
    void ask<Found[]>("GET", `/search?q=${encodeURIComponent(words)}&limit=${limit + 1}&unread=true`)
      .then(
        (found) => ({ words, limit, found }),
        (error) => ({ words, limit, found: [], error: isTooEarly(error) ? CATCHING_UP : explain(error) }),
      )
      .then((answer) => {
        isAsking.current = false;
        setAnswer(answer);
      });
  }, [words, limit, answer]);

  useEffect(() => {
    if (!answer?.error) return;
    const timer = setTimeout(() => setAnswer({ ...answer, words: "" }), RETRY_MS);
    return () => clearTimeout(timer);
  }, [answer]);

  const isToOpen = answer !== undefined && answer.words === wordsToOpen.value;
  useLayoutEffect(() => {
    if (!isToOpen) return;
    wordsToOpen.value = undefined;
    document.querySelector<HTMLElement>("[data-words] a")?.click();
  }, [isToOpen]);
  useLayoutEffect(() => () => void (wordsToOpen.value = undefined), []);

  if (!answer) return null;
  const { error } = answer;
  const found = answer.found.filter(({ unread }) => !unread);
  const unread = answer.found.filter(({ unread }) => unread).map(({ name }) => name);
  const hasMore = found.length > answer.limit;
  const leftOut = unread.length > 0 && `Not searched, since this laptop waits for the rest: ${unread.join(", ")}`;
  if (error) return <Empty title="Cannot search just now">{error}</Empty>;
  if (found.length === 0 && hasFiles)
    return <p class="faint caption">{leftOut || `No document has all of this: ${answer.words}`}</p>;
  if (found.length === 0 && leftOut) return <Empty title="Nothing found so far">{leftOut}</Empty>;
  if (found.length === 0) return <Empty title="Nothing found">No document has all of this: {answer.words}</Empty>;
  return (
    <section data-words={answer.words}>
      <p class="faint caption" role="status">
        {hasMore ? `The best ${count(answer.limit, "document")}` : count(found.length, "document")}
      </p>
      {leftOut && <p class="caption">{leftOut}</p>}
      <ul class="rows card">
        {found.slice(0, answer.limit).map(({ name, matches, hits, best }) => (
          <li key={name}>
            <a class="listing" href={best === null ? docLink(name) : passageLink(name, hits[best].ids)}>
              <b>{splitName(name).file}</b>
              <span class="faint">{splitName(name).folder}</span>
              <small>{matches === 0 ? "in its name" : count(matches, "match", "matches")}</small>
            </a>
            {hits.map(({ ids, before, text, after }) => (
              <a class="hit" href={passageLink(name, ids)}>
                {ellipsis(before) + before}
                <mark>{text}</mark>
                {after + ellipsis(after)}
              </a>
            ))}
          </li>
        ))}
      </ul>
      {hasMore && (
        <button class="quiet more" onClick={() => setLimit(answer.limit * 4)}>
          Show more
        </button>
      )}
    </section>
  );
}
