// Putting the user's files in the fleet.

import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import { bytes } from "../format";
import { explain, Problem, request } from "../peer/api";
import { noteSaved } from "../peer/status";
import type { Attachment } from "../peer/types";
import { typeOf } from "./kinds";
import { filePath, largestSize, listAgain } from "./list";
import { shrink, type Shrunk } from "./photo";

const underWay = signal<File[]>([]);
const failures = signal<string[]>([]);

addEventListener("beforeunload", (event) => underWay.peek().length > 0 && event.preventDefault());

async function upload(bytes: Blob): Promise<string> {
  return (await (await request("POST", "/uploads", bytes)).json()).hash;
}

async function put(path: string, bytes: Blob, query: Record<string, string>): Promise<Attachment> {
  return (await request("PUT", `${filePath(path)}?${new URLSearchParams(query)}`, bytes)).json();
}

export function tellOfFailure(what: string, error: unknown): void {
  failures.value = [...failures.peek(), `${what} ${explain(error)}`];
}

/** With its original and its preview. */
async function putShrunk(path: string, file: File, shrunk: Shrunk, query: Record<string, string>) {
  const preview = shrunk.preview && { preview: await upload(shrunk.preview) };
  return put(path, shrunk.picture, { ...query, original: await upload(file), ...preview });
}

/** Undefined if it failed, which `Adding` then says. */
async function watched(file: File, store: () => Promise<Attachment>): Promise<Attachment | undefined> {
  underWay.value = [...underWay.peek(), file];
  try {
    if (file.size > largestSize.peek()) throw new Problem("too-large", `The limit is ${bytes(largestSize.peek())}.`);
    const stored = await store();
    noteSaved();
    await listAgain().catch(() => {});
    return stored;
  } catch (error) {
    tellOfFailure(`${file.name} has not been added.`, error);
  } finally {
    underWay.value = underWay.peek().filter((it) => it !== file);
  }
}

/** It takes another name if its own is taken. A photograph is shrunk, and its original kept with it. */
export function addTo(folder: string, file: File): Promise<Attachment | undefined> {
  return watched(file, async () => {
    const path = `${folder && `${folder}/`}${file.name}`.normalize();
    const shrunk = await shrink(file);
    if (!shrunk) return put(path, file, { beside: "true" });
    const jpeg = typeOf(path) === "image/jpeg" ? path : `${path.replace(/\.\w+$/, "")}.jpg`;
    return putShrunk(jpeg, file, shrunk, { beside: "true" });
  });
}

/** Fails if a colleague has replaced `old` since it was shown. The name stays, so only a JPEG's is fit for a shrunk one. */
export function replace(old: Attachment, file: File): Promise<unknown> {
  return watched(file, async () => {
    const [shrunk, query] = [typeOf(old.path) === "image/jpeg" && (await shrink(file)), { replaces: old.hash }];
    return shrunk ? putShrunk(old.path, file, shrunk, query) : put(old.path, file, query);
  });
}

/** Among the notices above every page, since a large file outlasts the page on which it was chosen. */
export function Adding() {
  return (
    <>
      {underWay.value.map(({ name, size }) => (
        <p class="notice waiting long-name" role="status">
          Adding {name} ({bytes(size)})…
        </p>
      ))}
      {failures.value.length > 0 && (
        <p class="notice grave long-name" role="alert">
          {failures.value.join(" ")}{" "}
          <button class="inline" onClick={() => (failures.value = [])}>
            Dismiss
          </button>
        </p>
      )}
    </>
  );
}

export function ChooseFiles(props: {
  isOne?: boolean;
  onChosen: (files: File[]) => void;
  children: ComponentChildren;
}) {
  const input = useRef<HTMLInputElement>(null);
  function take() {
    const files = [...input.current!.files!];
    input.current!.value = "";
    if (files.length > 0) props.onChosen(files);
  }
  return (
    <>
      <button class="quiet" onClick={() => input.current!.click()}>
        {props.children}
      </button>
      <input ref={input} type="file" multiple={!props.isOne} hidden onChange={take} />
    </>
  );
}
