//! A parcel as text, for the body of a mail.

use data_encoding::{BASE64, BASE64_MIME, BASE64_NOPAD};
use driftline_protocol::api::BadParcel;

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

/// The parcels in a mail, whatever stands around them. A file with none is taken to be one itself.
pub fn parcels_in(file: &[u8]) -> Vec<Result<Vec<u8>, BadParcel>> {
    let text = String::from_utf8_lossy(file);
    let text = if text.contains(BEGIN) { text } else { base64_bodies(&text).into() };
    let decode = |block: &str| {
        // In a quoted-printable mail, `=` also escapes padding and blanks, and breaks lines.
        let block = block.split_once(END).ok_or(BadParcel::Damaged)?.0.to_owned();
        let mut letters = ["=3D", "=0D", "=0A", "=20"].iter().fold(block, |block, escape| block.replace(escape, " "));
        letters.retain(|c| c != '=' && !c.is_whitespace());
        BASE64_NOPAD.decode(letters.as_bytes()).map_err(|_| BadParcel::Damaged)
    };
    if text.contains(BEGIN) { text.split(BEGIN).skip(1).map(decode).collect() } else { vec![Ok(file.into())] }
}

/// The text of those parts of a saved mail that its program has put in base64.
fn base64_bodies(mail: &str) -> String {
    let lines = Vec::from_iter(mail.lines());
    let parts = lines.split(|line| line.is_empty() || line.starts_with("--"));
    let bodies = parts.filter_map(|part| BASE64.decode(part.concat().as_bytes()).ok());
    bodies.map(|body| String::from_utf8_lossy(&body).into_owned()).collect()
}

#[test]
fn a_parcel_survives_a_mails_transfer_encoding() {
    for parcel in [199, 200, 201].map(|len| vec![7; len]) {
        let text = String::from_utf8(encode(&parcel)).unwrap();
        let quoted = text.replace('=', "=3D").replace("BwcHBwcH", "BwcH=\r\nBwcH");
        for body in [quoted, BASE64_MIME.encode(text.as_bytes())] {
            let mail = format!("Subject: ice\r\n\r\n--part\r\nContent-Type: text/plain\r\n\r\n{body}--part--\r\n");
            assert_eq!(parcels_in(mail.as_bytes()), [Ok(parcel.clone())]);
        }
    }
}

#[test]
fn parcels_come_out_of_a_mail_and_keep_to_their_size() {
    let [one, two] = [vec![7; 200], vec![0xff; 57]];
    let mail = [b"Dear camp,\n".into(), encode(&one), b"and\n".into(), encode(&two), b"Ada".into()].concat();
    let rewrapped = String::from_utf8(mail).unwrap().replace("\r\n", "\n  ");
    assert_eq!(parcels_in(rewrapped.as_bytes()), [Ok(one.clone()), Ok(two)]);
    assert_eq!(parcels_in(&encode(&one)[..150]), [Err(BadParcel::Damaged)]);
    for most in 200..600 {
        assert!(encode(&vec![0; parcel_bytes(most)]).len() <= most && parcel_bytes(text_bytes(most)) >= most);
    }
}
