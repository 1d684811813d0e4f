import { bytes } from "../format";
import { useAction } from "../parts/hooks";
import { mayWrite } from "../peer/status";
import type { Attachment } from "../peer/types";
import { fetchPath, listAgain, request, requests } from "./list";

const WAITS = {
  budget: "Waiting for more budget, since the rest is kept for text",
  silence: "Waiting for the link, which is paused or outside its schedule",
  holder: "Waiting for a laptop that has it and may send it",
};

/** How far a file, or its original, has come. A metered site is shown the size before it pays for it. */
export function Arrival({ file, part }: { file: Attachment; part?: "original" }) {
  const { size, received, state, held_by } = part ? file[part]! : file;
  const action = useAction();
  const path = fetchPath(file.path, part);
  const button = (label: string, isWanted: boolean) => {
    const send = () => request(path, isWanted).then(listAgain);
    // It may stand inside a link.
    return <button onClick={(event) => (event.preventDefault(), action.run(send))}>{label}</button>;
  };
  const share = `${bytes(received)} of ${bytes(size)}`;
  if (state === "here") return null;
  return (
    <span class="arrival">
      {state === "on-request" && (mayWrite.value ? button(`Fetch ${bytes(size - received)}`, true) : "Not fetched")}
      {state === "fetching" && <progress max={size} value={received} aria-label={`Fetching ${file.path}`} />}
      {state === "fetching" && share}
      {state === "waiting" && `${WAITS[held_by ?? "holder"]}: ${share}`}
      {state === "no-room" && `This laptop has no room for its ${bytes(size)}`}
      {state !== "on-request" && requests.value.has(path) && button("Cancel", false)}
      {action.error && (
        <span class="error" role="alert">
          {action.error}
        </span>
      )}
    </span>
  );
}
