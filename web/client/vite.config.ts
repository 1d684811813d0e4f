import { defineConfig } from "vite";

export default defineConfig({
  publicDir: false,
  build: {
    lib: { entry: ["../src/client/index.ts", "../src/client/codemirror.ts"], formats: ["es"] },
    minify: false,
    rolldownOptions: {
      external: [/^@codemirror\//, "@preact/signals"],
      // The same signals, without Preact.
      output: { paths: { "@preact/signals": "@preact/signals-core" } },
    },
  },
});
