// A picture, or what there is of it so far. The preview's HTML is made on another thread, and names it by an element.

import { useComputed } from "@preact/signals";
import { render } from "preact";
import { useMemo } from "preact/hooks";
import { splitName } from "../format";
import type { Attachment } from "../peer/types";
import { fileLink } from "../route";
import { Arrival } from "./arrival";
import { useAddress } from "./bytes";
import { isTooLargeToShow } from "./kinds";
import { attachments } from "./list";
import "./files.css";

const PREVIEW_WIDTH = 320;

interface Props {
  file: Attachment;
  alt?: string;
  /** In pixels, as the text asks. */
  width?: number;
  href?: string;
}

export function Picture({ file, alt, width, href }: Props) {
  const isWhole = file.here && !isTooLargeToShow(file);
  const isDrawn = isWhole || !!file.preview?.here;
  const { address, error } = useAddress(isDrawn ? file : undefined, isWhole ? undefined : "preview");
  const name = alt || splitName(file.path).file;
  const Frame = href ? "a" : "span";
  // Its room is kept from the start, so that the text below does not move when it comes.
  const pixels = Math.min(width ?? file.width ?? 0, isWhole ? Infinity : PREVIEW_WIDTH);
  const style = {
    width: pixels ? `${pixels}px` : "",
    aspectRatio: file.width ? `auto ${file.width} / ${file.height}` : "",
  };
  return (
    <span class={`picture ${isWhole && !error ? "" : "partial"}`}>
      {isDrawn && !error && (
        <Frame href={href}>
          <img src={address} alt={name} style={style} />
        </Frame>
      )}
      {(!isWhole || error) && (
        <span class="caption">
          <Frame href={href}>{name}</Frame>
          {error ?? (isTooLargeToShow(file) ? "It is too large to draw." : <Arrival file={file} />)}
        </span>
      )}
    </span>
  );
}

function Named({ path, ...rest }: Omit<Props, "file"> & { path: string }) {
  // Of a thousand pictures, only the one that has changed is drawn again.
  const spelt = useComputed(() => JSON.stringify(attachments.value?.get(path) ?? null)).value;
  const file = useMemo(() => JSON.parse(spelt) as Attachment | null, [spelt]);
  return file ? <Picture file={file} {...rest} /> : <>{rest.alt || path}</>;
}

customElements.define(
  "attached-picture",
  class extends HTMLElement {
    connectedCallback(): void {
      const { path, alt, width } = this.dataset;
      const href = this.closest("a") ? undefined : fileLink(path!);
      render(<Named path={path!} alt={alt} width={Number(width) || undefined} href={href} />, this);
    }

    disconnectedCallback(): void {
      render(null, this);
    }
  },
);
