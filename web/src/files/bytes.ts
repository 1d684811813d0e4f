// An attachment's bytes, for the browser to show or save. An `src` cannot carry the token, so they are fetched first.

import { useEffect, useState } from "preact/hooks";
import { splitName } from "../format";
import { download } from "../parts/download";
import { explain, Problem, request } from "../peer/api";
import type { Attachment } from "../peer/types";
import { MOST_PIXELS, SVG, typeOf } from "./kinds";
import { filePath } from "./list";

export type PartName = "preview" | "original";

const RETRY_MS = 3000;
const OPAQUE = "application/octet-stream";

async function bytesOf({ path, hash }: Attachment, type: string, part?: PartName, signal?: AbortSignal): Promise<Blob> {
  const query = new URLSearchParams({ hash, ...(part && { part }) });
  const bytes = await (await request("GET", `${filePath(path)}?${query}`, undefined, signal)).blob();
  return bytes.slice(0, bytes.size, type);
}

/** A `blob:` address has the page's origin, also in a tab of its own, where an SVG's scripts would run. `data:` has none. */
function addressOf(bytes: Blob): Promise<string> {
  return new Promise((resolve, reject) => {
    if (bytes.type !== SVG) return resolve(URL.createObjectURL(bytes));
    const reader = new FileReader();
    [reader.onload, reader.onerror] = [() => resolve(String(reader.result)), reject];
    reader.readAsDataURL(bytes);
  });
}

/** A browser reads only the header of a picture that is not drawn. */
export function measured(address: string): Promise<HTMLImageElement> {
  return new Promise((resolve, reject) => {
    const image = Object.assign(new Image(), { src: address });
    const refuse = (why: string) => reject(new Problem("malformed", why));
    image.onload = () =>
      image.naturalWidth * image.naturalHeight > MOST_PIXELS ? refuse("It is too large to draw.") : resolve(image);
    image.onerror = () => refuse("This browser cannot draw it.");
  });
}

/** Where the browser finds `file`, or its `part`, for as long as that is shown. */
export function useAddress(file: Attachment | undefined, part?: PartName): { address?: string; error?: string } {
  const [loaded, setLoaded] = useState<{ hash?: string; address?: string; error?: string }>({});
  useEffect(() => {
    if (!file) return;
    const [{ hash }, ending] = [file, new AbortController()];
    const type = part === "preview" ? "image/jpeg" : (typeOf(file.path) ?? OPAQUE);
    let address = "";
    async function load() {
      try {
        address = await addressOf(await bytesOf(file!, type, part, ending.signal));
        if (type.startsWith("image/")) await measured(address);
        if (ending.signal.aborted) URL.revokeObjectURL(address);
        else setLoaded({ hash, address });
      } catch (error) {
        if (ending.signal.aborted) return;
        setLoaded({ hash, error: explain(error) });
        if (!address) setTimeout(load, RETRY_MS);
      }
    }
    void load();
    return () => (ending.abort(), URL.revokeObjectURL(address));
  }, [file?.hash, part]);
  return loaded.hash === file?.hash ? loaded : {};
}

export async function save(file: Attachment, part?: PartName): Promise<void> {
  const name = splitName(file.path).file;
  const bytes = await bytesOf(file, OPAQUE, part);
  download(part ? `${part}-${await withItsEnding(name, bytes)}` : name, bytes);
}

/** A PNG or a HEIC is shrunk to a JPEG, so its original is of another kind than its name says. */
async function withItsEnding(name: string, bytes: Blob): Promise<string> {
  const first = await bytes.slice(0, 8).text();
  const ending = first.startsWith("PNG", 1) ? ".png" : first.endsWith("ftyp") ? ".heic" : undefined;
  return ending ? name.replace(/(\.[^.]*)?$/, ending) : name;
}
