// Tells a browser that is too old so, in place of the page. The bundle may not even parse there, so this stands apart
// from it, in the oldest syntax. It runs before the bundle, which does not start if `data-too-old` is set.

if (!("".toWellFormed && Map.groupBy && URL.canParse)) {
  document.body.setAttribute("data-too-old", "");
  document.body.innerHTML =
    '<main class="empty" role="alert"><h2>This browser is too old for Driftline</h2>' +
    "<p>It could not save your typing. Use Firefox 119, Chrome or Edge 120, Safari 17.4, or a later one. " +
    "The <code>driftline</code> command works without a browser.</p></main>";
}
