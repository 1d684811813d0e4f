//! A parcel as text, for the body of a mail.

use data_encoding::{BASE64_MIME, BASE64_NOPAD};

const BEGIN: &str = "-----BEGIN DRIFTLINE PARCEL-----";
const END: &str = "-----END DRIFTLINE PARCEL-----";
const FRAME_BYTES: usize = BEGIN.len() + END.len() + 4;
/// What one line holds, and what it takes.
const LINE_BYTES: [usize; 2] = [57, 78];

pub fn encode(parcel: &[u8]) -> Vec<u8> {
    format!("{BEGIN}\r\n{}{END}\r\n", BASE64_MIME.encode(parcel)).into()
}

/// The largest parcel whose text has no more bytes than this.
pub fn parcel_bytes(text_bytes: usize) -> usize {
    text_bytes.saturating_sub(FRAME_BYTES) / LINE_BYTES[1] * LINE_BYTES[0]
}

/// The least for which [`parcel_bytes`] gives as much.
pub fn text_bytes(parcel_bytes: usize) -> usize {
    parcel_bytes.div_ceil(LINE_BYTES[0]) * LINE_BYTES[1] + FRAME_BYTES
}

/// The parcels in a text, whatever stands around them. What is left of a damaged one comes out too.
///
/// Only their own letters count, since mail programs wrap, indent and quote lines. A parcel's checksum tells if that was all.
pub fn decode(text: &[u8]) -> Vec<Vec<u8>> {
    let letters = |text: &[u8]| {
        String::from_iter(
            text.iter().map(|&it| char::from(it)).filter(|&c| c.is_ascii_alphanumeric() || "+/-".contains(c)),
        )
    };
    let [text, begin, end] = [text, BEGIN.as_bytes(), END.as_bytes()].map(letters);
    let blocks = text.split(&begin).skip(1).map(|rest| rest.split_once(&end).map_or(rest, |it| it.0).as_bytes());
    blocks.map(|block| BASE64_NOPAD.decode(block).unwrap_or_else(|_| block.into())).collect()
}

#[test]
fn parcels_come_out_of_a_text_and_keep_to_their_size() {
    let [one, two] = [vec![7; 200], vec![0xff; 57]];
    let mail = [b"Dear camp,\n".into(), encode(&one), b"and\n".into(), encode(&two), b"Ada".into()].concat();
    let rewrapped = String::from_utf8(mail).unwrap().replace("\r\n", "\n  ");
    assert_eq!(decode(rewrapped.as_bytes()), [one, two]);
    for most in 200..600 {
        assert!(encode(&vec![0; parcel_bytes(most)]).len() <= most && parcel_bytes(text_bytes(most)) >= most);
    }
}
