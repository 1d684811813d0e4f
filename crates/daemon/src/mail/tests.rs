use super::*;
use data_encoding::BASE64_MIME;

fn parcel(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    blake3::Hasher::new().update(&bytes.to_le_bytes()).finalize_xof().fill(&mut noise);
    let body = [b"DRIFTPCL", &noise[..]].concat();
    [&body[..], &crc32fast::hash(&body).to_le_bytes()].concat()
}

fn text(parcel: &[u8]) -> String {
    String::from_utf8(parcel_text::encode(parcel)).unwrap()
}

fn part(kind: &str, encoding: &str, body: &str) -> String {
    format!("Content-Type: {kind}\r\nContent-Transfer-Encoding: {encoding}\r\n\r\n{body}\r\n")
}

fn plain(body: &str) -> String {
    part("text/plain; charset=utf-8", "8bit", body)
}

fn in_base64(kind: &str, body: &[u8]) -> String {
    part(kind, "base64", &BASE64_MIME.encode(body))
}

fn html(body: &str) -> String {
    let body = body.replace("\r\n", "<br>&nbsp;").replace('+', "&#43;");
    part("text/html", "7bit", &format!("<html><body><div>{body}</div></body></html>"))
}

/// With a soft break after every `width` letters, also in the first and the last line.
fn printable(body: &str, width: usize) -> String {
    let escape = |&byte: &u8| match byte {
        b'=' | ..=b' ' | 127.. => format!("={byte:02X}"),
        _ => char::from(byte).into(),
    };
    let lines = Vec::from_iter(body.as_bytes().chunks(width).map(|line| String::from_iter(line.iter().map(escape))));
    part("text/plain; charset=utf-8", "quoted-printable", &lines.join("=\r\n"))
}

fn multipart(kind: &str, parts: &[String]) -> String {
    let parts = String::from_iter(parts.iter().map(|part| format!("--{kind}\r\n{part}")));
    format!("Subject: ice\r\nContent-Type: multipart/{kind}; boundary={kind}\r\n\r\n{parts}--{kind}--\r\n")
}

fn found(file: impl AsRef<[u8]>) -> Vec<Found> {
    parcels_in(file.as_ref()).map(Result::unwrap).collect()
}

#[test]
fn a_parcel_is_found_once_however_it_was_sent_and_saved() {
    for parcel in [199, 200, 201].map(parcel) {
        let text = text(&parcel);
        let quoted = format!("Ada wrote:\r\n> > {}", text.replace("\r\n", "\r\n> >\u{a0}"));
        let mut mails = vec![
            text.clone(),
            format!("From the base, with love\n\n{text}"),
            plain(&quoted),
            in_base64("text/plain", quoted.as_bytes()),
            in_base64("application/octet-stream", &parcel),
            html(&text),
            multipart("alternative", &[plain(&text), html(&text)]),
            multipart("alternative", &[plain("See the HTML."), html(&text)]),
            multipart("alternative", &[plain(&text[..150]), html(&text)]),
            multipart("alternative", &[plain(&text), html(&text[..150])]),
            multipart("mixed", &[plain("Here it is."), in_base64("application/octet-stream", &parcel)]),
            multipart("mixed", &[plain(&text), in_base64("text/plain; name=a.parcel.txt", text.as_bytes())]),
        ];
        mails.extend((17..25).map(|width| printable(&quoted, width)));
        for mail in mails {
            let utf16 = Vec::from_iter(format!("\u{feff}{mail}").encode_utf16().flat_map(u16::to_le_bytes));
            let forwarded =
                part("message/rfc822", "8bit", &format!("Subject: ice\r\n{}", mail.replace("mixed", "inner")));
            let saved = [
                mail.clone().into(),
                mail.replace("\r\n", "\n").into(),
                utf16,
                format!("\n{mail}").into(),
                format!("\u{feff}\r\nFrom ada\n{mail}").into(),
                format!("From ada Mon Jan  4 10:00:00 2027\n{mail}\nFrom bo Mon Jan  4 11:00:00 2027\n\nThanks\n")
                    .into(),
                multipart("related", &[in_base64("application/octet-stream", mail.as_bytes())]).into(),
            ];
            let forwarded =
                mail.contains("Content-Type").then(|| multipart("mixed", &[plain("See below."), forwarded]));
            for file in saved.into_iter().chain(forwarded.map(Vec::from)) {
                assert_eq!(found(&file), [Ok(parcel.clone())], "{}", String::from_utf8_lossy(&file));
            }
        }
    }
}

#[test]
fn a_damaged_parcel_is_told_and_hides_no_other() {
    let [one, two] = [300, 400].map(parcel);
    let both = format!("{}\r\n\r\n{}", &text(&one)[..150], text(&two));
    for mail in [both.clone(), printable(&both, 20), multipart("alternative", &[plain(&both), html(&both)])] {
        assert_eq!(found(mail), [Ok(two.clone()), Err(BadParcel::Damaged)]);
    }
    assert_eq!(found(&one[..100]), [Err(BadParcel::Damaged)]);
    assert_eq!(found(&one[..3]), [Err(BadParcel::Damaged)]);
    assert_eq!([found(""), found("From here on, no parcel"), found([0; 1000])], [[], [], []]);
}

#[test]
fn a_mailbox_may_be_larger_than_any_mail() {
    let [one, filler] = [text(&parcel(300)), plain(&"Nothing new today.\r\n".repeat(100_000))];
    let mailbox = format!("From ada\n{filler}\n").repeat(20) + "From ada\n\n" + &one;
    assert!(mailbox.len() > crate::http::MAX_REQUEST_BYTES);
    assert_eq!(found(mailbox), [Ok(parcel(300))]);
}

#[test]
fn a_mail_that_was_forwarded_without_end_overflows_no_stack() {
    let mail = "Content-Type: message/rfc822\r\n\r\n".repeat(100_000) + &plain(&text(&parcel(300)));
    assert_eq!(found(mail), [Ok(parcel(300))]);
}
