// What the page can show of a file. Anyone in the fleet may have made it, so its type comes from this list alone.

import type { Attachment } from "../peer/types";

export const SVG = "image/svg+xml";
export const PDF = "application/pdf";

const TYPES = new Map(
  Object.entries({
    png: "image/png",
    jpg: "image/jpeg",
    jpeg: "image/jpeg",
    gif: "image/gif",
    webp: "image/webp",
    avif: "image/avif",
    bmp: "image/bmp",
    ico: "image/x-icon",
    svg: SVG,
    pdf: PDF,
    mp4: "video/mp4",
    webm: "video/webm",
    mp3: "audio/mpeg",
    m4a: "audio/mp4",
    ogg: "audio/ogg",
    wav: "audio/wav",
  }),
);

/** A small file can ask for gigabytes when it is decoded. */
export const MOST_PIXELS = 100_000_000;
const MOST_BYTES = { picture: 50_000_000, other: 500_000_000 };

export const typeOf = (path: string) => TYPES.get(/\.(\w+)$/.exec(path)?.[1].toLowerCase() ?? "");
export const isPicture = (path: string) => typeOf(path)?.startsWith("image/") ?? false;

export function isTooLargeToShow({ path, size, width, height }: Attachment): boolean {
  return (width ?? 0) * (height ?? 0) > MOST_PIXELS || size > MOST_BYTES[isPicture(path) ? "picture" : "other"];
}
