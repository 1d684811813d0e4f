//! A parcel as text, for the body of a mail.

use data_encoding::{BASE64, BASE64_MIME};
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
    let decode = |block: &str| {
        let letters = String::from_iter(block.split_once(END).ok_or(BadParcel::Damaged)?.0.split_whitespace());
        BASE64.decode(letters.as_bytes()).map_err(|_| BadParcel::Damaged)
    };
    if text.contains(BEGIN) { text.split(BEGIN).skip(1).map(decode).collect() } else { vec![Ok(file.into())] }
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
