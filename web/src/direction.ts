const RIGHT_TO_LEFT = /[\p{sc=Arabic}\p{sc=Hebrew}\p{sc=Syriac}\p{sc=Thaana}\p{sc=Nko}\p{sc=Adlam}]/u;

/** More of a line changes nothing, and costs time. */
const ENOUGH = 1000;

export const hasRightToLeft = (text: string) => RIGHT_TO_LEFT.test(text);

/**
 * From which side a line reads. Undefined if it has no letters. A browser goes by the first letter alone, and so turns
 * round an Arabic step that begins with "V2" or "[x]".
 */
export function directionOf(text: string): "ltr" | "rtl" | undefined {
  const words = text.slice(0, ENOUGH).match(/\p{L}[\p{L}\p{M}]*/gu);
  if (!words) return undefined;
  return hasRightToLeft(words[0]) || 2 * words.filter(hasRightToLeft).length >= words.length ? "rtl" : "ltr";
}
