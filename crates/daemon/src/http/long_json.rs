//! An answer of tens of megabytes, written as the client reads it. Written at once, it would be in memory three times.

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use serde_json::Value;
use std::convert::Infallible;

const CHUNK_BYTES: usize = 64 << 10;

enum Piece {
    Json(String),
    Value(Value),
    /// The inside of a string, from this byte on.
    Text(String, usize),
}

pub fn response(value: Value) -> Response {
    let body = Body::from_stream(futures_util::stream::iter(chunks(value).map(Ok::<_, Infallible>)));
    ([(header::CONTENT_TYPE, "application/json")], body).into_response()
}

fn chunks(value: Value) -> impl Iterator<Item = String> {
    // The next is last.
    let mut rest = vec![Piece::Value(value)];
    std::iter::from_fn(move || {
        let mut chunk = String::new();
        while let Some(piece) = rest.pop_if(|_| chunk.len() < CHUNK_BYTES) {
            match piece {
                Piece::Json(json) => chunk += &json,
                Piece::Value(value) => rest.extend(parts_of(value).into_iter().rev()),
                Piece::Text(text, start) => {
                    let end = text.floor_char_boundary(start + CHUNK_BYTES);
                    let quoted = Value::from(&text[start..end]).to_string();
                    chunk += &quoted[1..quoted.len() - 1];
                    rest.extend((end < text.len()).then_some(Piece::Text(text, end)));
                }
            }
        }
        (!chunk.is_empty()).then_some(chunk)
    })
}

fn parts_of(value: Value) -> Vec<Piece> {
    let comma = |at: usize| if at == 0 { "" } else { "," };
    let ([start, end], inner) = match value {
        Value::String(text) => (["\"", "\""], vec![Piece::Text(text, 0)]),
        Value::Array(all) => {
            let item = |(at, it)| [Piece::Json(comma(at).into()), Piece::Value(it)];
            (["[", "]"], all.into_iter().enumerate().flat_map(item).collect())
        }
        Value::Object(all) => {
            let field =
                |(at, (name, it))| [Piece::Json(format!("{}{}:", comma(at), Value::String(name))), Piece::Value(it)];
            (["{", "}"], all.into_iter().enumerate().flat_map(field).collect())
        }
        plain => return vec![Piece::Json(plain.to_string())],
    };
    [Piece::Json(start.into())].into_iter().chain(inner).chain([Piece::Json(end.into())]).collect()
}

#[test]
fn the_chunks_are_short_and_make_the_same_json() {
    let value =
        serde_json::json!([{ "text": "\"é\"\n".repeat(100_000), "sides": [[], {}, "", null], "line": 7 }, true]);
    let all = Vec::from_iter(chunks(value.clone()));
    assert!(all.concat() == serde_json::to_string(&value).unwrap() && all.iter().all(|it| it.len() < 3 * CHUNK_BYTES));
}
