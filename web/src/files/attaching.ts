// A file that is pasted or dropped goes beside the document. Its link is typed once the peer has it, at the place where
// it was dropped, wherever that has got to meanwhile. If the document has been left by then, the link goes at its end.

import { isolateHistory } from "@codemirror/commands";
import { EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";
import { splitsLineEnd } from "../editor/line-ends";
import { splitName } from "../format";
import { ask, docPath, freshId } from "../peer/api";
import { noteSaved } from "../peer/status";
import { addTo, tellOfFailure } from "./adding";
import { isPicture } from "./kinds";

const places = ViewPlugin.define(() => ({
  waiting: new Set<{ at: number }>(),
  update({ changes }: ViewUpdate) {
    for (const place of this.waiting) place.at = changes.mapPos(place.at, -1);
  },
  destroy() {
    this.waiting.clear();
  },
}));

function linkTo(path: string): string {
  const { file } = splitName(path);
  const address = file.replace(/[\s%#:()<>\\&]/g, (it) =>
    encodeURIComponent(it).replace("(", "%28").replace(")", "%29"),
  );
  return `${isPicture(path) ? "!" : ""}[${file.replace(/[[\]\\*_`<]/g, "\\$&")}](${address})`;
}

export async function attach(view: EditorView, document: string, files: File[], at: number): Promise<void> {
  const [{ waiting }, place] = [view.plugin(places)!, { at: at - Number(splitsLineEnd(view.state.doc, at)) }];
  waiting.add(place);
  for (const file of files) {
    const stored = await addTo(splitName(document).folder, file);
    if (!stored) continue;
    if (!waiting.has(place) || view.state.readOnly) {
      const link = { id: freshId(), text: `${linkTo(stored.path)}\n`, own_line: true };
      const onFailure = (error: unknown) => tellOfFailure(`${stored.path} has been added, but no link to it.`, error);
      await ask("POST", `${docPath(document)}/append`, link).then(noteSaved, onFailure);
      continue;
    }
    const { doc, selection } = view.state;
    const insert = `${doc.lineAt(place.at).from < place.at ? "\n" : ""}${linkTo(stored.path)}\n`;
    const { changes } = view.state.update({ changes: { from: place.at, insert } });
    const after = changes.mapPos(place.at, 1);
    view.dispatch({ changes, selection: selection.map(changes, 1), annotations: isolateHistory.of("full") });
    place.at = Math.min(after, view.state.doc.length);
  }
  waiting.delete(place);
}

/** A browser calls every picture from the clipboard "image.png". */
function named(file: File): File {
  const moment = new Date().toISOString().slice(0, 19).replaceAll(":", "").replace("T", "-");
  return /^image\.\w+$/.test(file.name)
    ? new File([file], file.name.replace("image", `picture-${moment}`), file)
    : file;
}

const isPlainText = ({ name }: File) => /\.(txt|md)$/i.test(name);

export const attaching = (name: () => string) => [
  places,
  EditorView.domEventHandlers({
    paste({ clipboardData }, view) {
      const [files, text] = [[...(clipboardData?.files ?? [])], clipboardData?.getData("text/plain").trim()];
      // A spreadsheet offers a picture of the cells too. A file manager offers the file's name as text.
      if (files.length === 0 || view.state.readOnly || (text && !text.includes(files[0].name))) return false;
      void attach(view, name(), files.map(named), view.state.selection.main.to);
      return true;
    },
    drop(event, view) {
      const files = [...(event.dataTransfer?.files ?? [])];
      if (files.every(isPlainText) || view.state.readOnly) return false;
      void attach(view, name(), files, view.lineBlockAt(view.posAtCoords(event, false)).to);
      return true;
    },
  }),
];
