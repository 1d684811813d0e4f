import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { count, splitName } from "../format";
import { Empty } from "../parts/empty";
import { ask, explain } from "../peer/api";
import type { Found } from "../peer/types";
import { docLink } from "../route";
import { countCodePoints } from "../sync/positions";

const LIMIT = 50;

export function SearchResults({ words }: { words: string }) {
  const [answer, setAnswer] = useState<{ words: string; found: Found[]; error?: string }>();
  // One search at a time: whatever is typed meanwhile is asked for when the answer comes.
  const isAsking = useRef(false);
  useLayoutEffect(() => {
    if (isAsking.current || answer?.words === words) return;
    isAsking.current = true;
    void ask<Found[]>("GET", `/search?q=${encodeURIComponent(words)}&limit=${LIMIT}`)
      .then(
        (found) => ({ words, found }),
        (error) => ({ words, found: [], error: explain(error) }),
      )
      .then((answer) => {
        isAsking.current = false;
        setAnswer(answer);
      });
  }, [words, answer]);

  if (!answer) return null;
  const { found, error } = answer;
  if (error) return <Empty title="The search failed">{error}</Empty>;
  if (found.length === 0) return <Empty title="Nothing found">No document has all of “{answer.words}”.</Empty>;
  return (
    <section data-words={answer.words}>
      <p class="faint caption" role="status">
        {found.length === LIMIT ? `The best ${LIMIT} documents` : count(found.length, "document")}
      </p>
      <ul class="rows card">
        {found.map(({ name, matches, hits }) => (
          <li key={name}>
            <a class="listing" href={docLink(name)}>
              <b>{splitName(name).file}</b>
              <span class="faint">{splitName(name).folder}</span>
              <small>{count(matches, "match", "matches")}</small>
            </a>
            {hits.map(({ position, before, text, after }) => (
              <a class="hit" href={docLink(name, position, countCodePoints(text))}>
                {before}
                <mark>{text}</mark>
                {after}
              </a>
            ))}
          </li>
        ))}
      </ul>
    </section>
  );
}
