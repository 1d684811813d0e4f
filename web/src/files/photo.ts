// A phone's photograph is several megabytes, and a ship pays for each.

import { measured } from "./bytes";

/** The longer side is cut to `side`, unless the shorter would get under `least`: a long screenshot must stay readable. */
const SHRUNK = { side: 1600, least: 800, quality: 0.8 };
const PREVIEW = { side: 320, least: 0, quality: 0.6 };
/** A smaller picture is left as it is. */
const WORTH_SHRINKING = 300_000;
const LARGEST_PREVIEW = 64 * 1024;

export interface Shrunk {
  picture: Blob;
  preview?: Blob;
}

/** As an upright JPEG. Undefined if that gains little, or the browser cannot or should not decode it. */
export async function shrink(file: File): Promise<Shrunk | undefined> {
  if (file.size < WORTH_SHRINKING || !/^image\/(jpeg|png|heic|heif)$/.test(file.type)) return undefined;
  const address = URL.createObjectURL(file);
  try {
    const image = await measured(address);
    const [picture, preview] = [await redrawn(image, SHRUNK), await redrawn(image, PREVIEW)];
    if (!picture || picture.size > 0.8 * file.size) return undefined;
    return { picture, preview: preview && preview.size <= LARGEST_PREVIEW ? preview : undefined };
  } catch {
    return undefined;
  } finally {
    URL.revokeObjectURL(address);
  }
}

/** The browser has turned `image` as its camera's note says, and what is drawn has no such notes, nor a position. */
function redrawn(image: HTMLImageElement, { side, least, quality }: typeof SHRUNK): Promise<Blob | null> {
  const sides = [image.naturalWidth, image.naturalHeight];
  const scale = Math.min(1, Math.max(side / Math.max(...sides), least / Math.min(...sides)));
  const [width, height] = sides.map((it) => Math.max(1, Math.round(it * scale)));
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  const pen = Object.assign(canvas.getContext("2d")!, { fillStyle: "white", imageSmoothingQuality: "high" });
  // JPEG would make black of what is transparent.
  pen.fillRect(0, 0, width, height);
  pen.drawImage(image, 0, 0, width, height);
  return new Promise((resolve) => canvas.toBlob(resolve, "image/jpeg", quality));
}
