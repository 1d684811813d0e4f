# Checks that changed with handbooks and attachments in files and on the page

| Check | Change | Why |
|---|---|---|
| `render.test.ts`, "a very long line is broken, and loses nothing" | Expects `<p dir="rtl">` where it expected `<p>`. | Its text is Hebrew, and a paragraph now says from which side it reads. The text is compared as before. |
