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

/**
 * No button takes the second click of two, unless it has `data-repeats`. Nor does what has replaced a link or a button.
 * Enter repeats only in text that had the focus.
 */
export function guardGestures(): void {
  let lastClick: MouseEvent | undefined;
  let mayRepeat = false;
  let lastControl: Element | null = null;
  const controlAt = ({ target }: Event) => (target as Element).closest("a, button");
  const isSecond = (event: MouseEvent) =>
    event.detail > 1 || (lastClick !== undefined && isSecondTap(event, lastClick));
  const isStray = (event: MouseEvent) =>
    isSecond(event) &&
    lastControl !== null &&
    controlAt(event) !== lastControl &&
    !controlAt(event)?.matches("[data-repeats]");
  function onClick(click: MouseEvent) {
    if (!isSecond(click)) [lastClick, lastControl] = [click, controlAt(click)];
    else if (isStray(click) || controlAt(click)?.matches("button:not([data-repeats], .cm-button)")) swallow(click);
  }
  function onKeyDown(event: KeyboardEvent) {
    if (event.key !== "Enter") return;
    if (!event.repeat) mayRepeat = (event.target as Element).matches(":read-write, [data-repeats]");
    else if (!mayRepeat) swallow(event);
  }
  addEventListener("mousedown", (event) => isStray(event) && swallow(event), true);
  addEventListener("click", onClick, true);
  addEventListener("keydown", onKeyDown, true);
  // Whoever types between two taps, say to correct what the first one sent, means both.
  addEventListener("beforeinput", () => (lastClick = undefined), true);
  for (const type of ["focusin", "submit"]) addEventListener(type, () => (mayRepeat = false), true);
}
