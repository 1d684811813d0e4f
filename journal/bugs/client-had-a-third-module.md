# The TypeScript client needed a third module, whose name changed with each build

- Class: promise
- State: mended
- Found by: an independent test of the clients
- Cases: none
- Test: `an import map needs only the package's two modules`

**How it showed.** A page that served `index.js` and `codemirror.js`, which had been enough, did not load.

**Cause.** The two had come to share one function, so the build gave that a file of its own.

**Fix.** The binding calls the browser's `reportError` instead.
