import { useState } from "preact/hooks";

export function CopyButton({ text, label: usual = "Copy" }: { text: string; label?: string }) {
  const [label, setLabel] = useState(usual);
  async function copy() {
    setLabel((await toClipboard(text)) ? "Copied" : "Select the text to copy it");
  }
  return (
    <button type="button" onClick={copy} onBlur={() => setLabel(usual)}>
      {label}
    </button>
  );
}

async function toClipboard(text: string): Promise<boolean> {
  try {
    await navigator.clipboard.writeText(text);
    return true;
  } catch {
    // On plain HTTP from another machine, a browser has only the older way.
    const supply = (event: ClipboardEvent) => {
      event.clipboardData?.setData("text/plain", text);
      event.preventDefault();
    };
    addEventListener("copy", supply);
    const isCopied = document.execCommand("copy");
    removeEventListener("copy", supply);
    return isCopied;
  }
}
