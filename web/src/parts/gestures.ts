// One gesture does one thing. Its first half may put something else under the pointer or the focus, such as a question,
// the next row or the text, and its second half was not meant for that.

const DOUBLE_TAP = { ms: 500, pixels: 10 };

function swallow(event: Event): void {
  event.preventDefault();
  event.stopImmediatePropagation();
}

/** Two quick taps do not count in `detail`. */
function isSecondTap(click: MouseEvent, last: MouseEvent): boolean {
  const distance = Math.hypot(click.clientX - last.clientX, click.clientY - last.clientY);
  const isQuick = click.timeStamp - last.timeStamp < DOUBLE_TAP.ms && distance < DOUBLE_TAP.pixels;
  return isQuick && click.detail > 0 && matchMedia("(any-pointer: coarse)").matches;
}

/** No button takes the second click of two, unless it has `data-repeats`. Enter repeats only in text that had the focus. */
export function guardGestures(): void {
  let lastClick: MouseEvent | undefined;
  let mayRepeat = false;
  function onClick(click: MouseEvent) {
    const isSecond = click.detail > 1 || (lastClick !== undefined && isSecondTap(click, lastClick));
    if (!isSecond) lastClick = click;
    else if ((click.target as Element).closest("button:not([data-repeats], .cm-button)")) swallow(click);
  }
  function onKeyDown(event: KeyboardEvent) {
    if (event.key !== "Enter") return;
    if (!event.repeat) mayRepeat = (event.target as Element).matches(":read-write, [data-repeats]");
    else if (!mayRepeat) swallow(event);
  }
  addEventListener("click", onClick, true);
  addEventListener("keydown", onKeyDown, true);
  for (const type of ["focusin", "submit"]) addEventListener(type, () => (mayRepeat = false), true);
}
