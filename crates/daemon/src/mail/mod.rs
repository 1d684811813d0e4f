//! Finding the parcels in a file as people save it: a parcel, a text, a mail or a mailbox.

pub mod parcel_text;
#[cfg(test)]
mod tests;

use driftline_protocol::api::BadParcel;
use driftline_protocol::check_parcel;
use encoding_rs::Encoding;
use mail_parser::decoders::html::html_to_text;
use mail_parser::mailbox::mbox::MessageIterator;
use mail_parser::{MessageParser, MimeHeaders, PartType};
use std::collections::{BTreeSet, VecDeque};
use std::io::{self, BufRead, Read};

/// Of a file that is no mailbox, only so much is read. No mail server passes more, and a stick may also hold films.
const MAX_MAIL_BYTES: u64 = 160 << 20;
/// How deep a saved mail may lie as a file in others.
const MAX_DEPTH: usize = 4;

pub type Found = Result<Vec<u8>, BadParcel>;

/// Each whole parcel, and an error for each that is damaged. A mailbox is read one mail at a time.
pub fn parcels_in(mut file: impl BufRead) -> impl Iterator<Item = io::Result<Found>> {
    // Editors put a byte order mark or empty lines in front.
    let blank = |start: &[u8]| {
        start.len() - start.strip_prefix("\u{feff}".as_bytes()).unwrap_or(start).trim_ascii_start().len()
    };
    let blank = file.fill_buf().map_or(0, blank);
    file.consume(blank);
    let (one, mailbox) = if file.fill_buf().is_ok_and(|start| start.starts_with(b"From ")) {
        (None, Some(MessageIterator::new(file).map(|mail| Ok(mail?.unwrap_contents()))))
    } else {
        let mut bytes = Vec::new();
        (Some(file.take(MAX_MAIL_BYTES).read_to_end(&mut bytes).map(|_| bytes)), None)
    };
    let mails = one.into_iter().chain(mailbox.into_iter().flatten());
    // A reader that has failed may do so for ever.
    let mails = mails.scan(false, |has_failed, mail| (!std::mem::replace(has_failed, mail.is_err())).then_some(mail));
    mails.flat_map(|mail| match mail {
        Ok(mail) => Vec::from_iter(in_one(&mail).map(Ok)),
        Err(why) => vec![Err(why)],
    })
}

/// A mail may have one parcel several times, as text and as HTML. It is damaged only if no copy is whole.
fn in_one(file: &[u8]) -> impl Iterator<Item = Found> + use<> {
    let mut sightings = Sightings::default();
    sightings.search(file, true, MAX_DEPTH);
    let damaged = sightings.shown.len().saturating_sub(sightings.whole.len());
    sightings.whole.into_iter().map(Ok).chain(std::iter::repeat_n(Err(BadParcel::Damaged), damaged))
}

#[derive(Default)]
struct Sightings {
    /// In their order, each once.
    whole: Vec<Vec<u8>>,
    hashes: BTreeSet<[u8; 32]>,
    /// The hashes of those that a mail program would show, whole or not.
    shown: BTreeSet<[u8; 32]>,
}

impl Sightings {
    fn add(&mut self, parcel: Vec<u8>, is_shown: bool) {
        let hash = blake3::hash(&parcel).into();
        self.shown.extend(is_shown.then_some(hash));
        if check_parcel(&parcel).is_ok() && self.hashes.insert(hash) {
            self.whole.push(parcel);
        }
    }

    fn search_text(&mut self, text: &[u8], is_shown: bool) {
        parcel_text::decode(text).into_iter().for_each(|parcel| self.add(parcel, is_shown));
    }

    fn search(&mut self, file: &[u8], is_shown: bool, depth: usize) {
        if !file.is_empty() && check_parcel(file) != Err(BadParcel::NotAParcel) {
            return self.add(file.into(), is_shown);
        }
        let decoded = Encoding::for_bom(file).map(|(encoding, _)| encoding.decode(file).0);
        let file = decoded.as_ref().map_or(file, |text| text.as_bytes());
        // What is pasted, or saved as plain text, has no header that names an encoding.
        let mail = MessageParser::default()
            .parse(file)
            .filter(|mail| depth > 0 && (mail.content_type().is_some() || mail.content_transfer_encoding().is_some()));
        self.search_text(file, is_shown && mail.is_none());
        // Nested mails are taken out of each other, since dropping a deep one whole would overflow the stack.
        let mut mails = VecDeque::from_iter(mail.map(|mail| (mail, is_shown)));
        while let Some((mail, is_shown)) = mails.pop_front() {
            let shown = BTreeSet::from_iter(mail.text_body.iter().chain(&mail.attachments));
            for (part, id) in mail.parts.into_iter().zip(0..) {
                let is_shown = is_shown && shown.contains(&id);
                match part.body {
                    PartType::Text(text) => self.search(text.as_bytes(), is_shown, depth - 1),
                    PartType::Html(html) => self.search_text(html_to_text(&html).as_bytes(), is_shown),
                    PartType::Binary(file) | PartType::InlineBinary(file) => self.search(&file, is_shown, depth - 1),
                    PartType::Message(mail) => mails.push_back((mail, is_shown)),
                    PartType::Multipart(_) => {}
                }
            }
        }
    }
}
