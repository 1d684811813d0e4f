# A second `import --into` replaced the first one's pictures

- Class: lost
- State: mended
- Found by: an independent test of the clients
- Cases: `second_card_replaces_the_first_days_photos`
- Test: `a_second_days_card_replaces_no_picture_of_the_first`

**How it showed.** `import card --into monday`, and the next day `import card --into tuesday`. Tuesday's `IMG_0001.JPG` replaced Monday's, which was then only in the trash.

**Cause.** The record of the first import named the attachment, and won over `--into`. Documents had been mended of this.

**Fix.** As for documents, `--into` wins unless `export` wrote the file. Records now say whether it did. An older record counts as exported if its file has its attachment's name.
