# `import` took minutes to drop many lines before a long word

- Class: hang
- State: mended
- Found by: an independent tester of the changes to import's merge
- Cases: `import_is_quadratic_beside_a_long_word`
- Test: `import_is_quadratic_beside_a_long_word` in `rigs/cases/imports.py`

**How it showed.** To drop 20,000 lines before a word of 300 KB took 32 to 61 s, where it had taken 0.4 s.

**Cause.** The search for a line's twin found that line's first word again for each other line.

**Fix.** Each line's first word is found once.

**Cost.** 16 bytes a line.
