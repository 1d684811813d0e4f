import { defineConfig } from "vitest/config";

// These limits only end a test that hangs. Speed is judged by the benchmark.
const patient = { testTimeout: 600_000, hookTimeout: 600_000, expect: { poll: { timeout: 180_000, interval: 100 } } };

// Node.js has them by default from version 22.
const WEBSOCKETS = "WebSocket" in globalThis ? [] : ["--experimental-websocket"];

const OF_SAVING = ["tests/{typing,restarts,unsaved,storage,failures,preview,keys}.test.ts"];

export default defineConfig({
  // A proxy may serve the page under any path.
  base: "./",
  build: { rolldownOptions: { input: ["index.html", "demo.html"] }, chunkSizeWarningLimit: 600 },
  test: {
    projects: [
      { test: { name: "unit", include: ["src/**/*.test.ts"], ...patient } },
      { test: { name: "browser", include: ["tests/*.test.ts"], ...patient } },
      { test: { name: "firefox", include: OF_SAVING, env: { TEST_BROWSER: "firefox" }, ...patient } },
      { test: { name: "random", include: ["tests/random/*.test.ts"], execArgv: WEBSOCKETS, ...patient } },
      { test: { name: "bench", include: ["tests/benchmark.ts"], ...patient } },
      { test: { name: "screenshots", include: ["tests/screenshots.ts"], ...patient } },
    ],
  },
});
