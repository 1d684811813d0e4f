import { useState } from "preact/hooks";

export function CopyButton({ text }: { text: string }) {
  const [label, setLabel] = useState("Copy");
  async function copy() {
    try {
      await navigator.clipboard.writeText(text);
      setLabel("Copied");
    } catch {
      setLabel("Select the text to copy it");
    }
  }
  return (
    <button type="button" onClick={copy} onBlur={() => setLabel("Copy")}>
      {label}
    </button>
  );
}
