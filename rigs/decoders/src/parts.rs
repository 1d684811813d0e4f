//! Several byte strings as one input. They have a separator and no lengths, so that the fuzzer can grow or shrink any.

const SEPARATOR: &[u8] = b"\xfe|~\xfd";

pub fn join(parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    Vec::from_iter(parts).join(SEPARATOR)
}

pub fn split(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(input);
    std::iter::from_fn(move || {
        let bytes = rest?;
        let end = bytes.windows(SEPARATOR.len()).position(|window| window == SEPARATOR);
        rest = end.map(|end| &bytes[end + SEPARATOR.len()..]);
        Some(&bytes[..end.unwrap_or(bytes.len())])
    })
}

/// The one of `options` that the first byte picks, and the other bytes.
pub fn choose<'o, 'i, T>(options: &'o [T], input: &'i [u8]) -> (&'o T, &'i [u8]) {
    let (&first, rest) = input.split_first().unwrap_or((&0, &[]));
    (&options[usize::from(first) % options.len()], rest)
}

/// What [`choose`] takes apart.
pub fn chosen(option: usize, rest: &[u8]) -> Vec<u8> {
    [&[option as u8], rest].concat()
}

/// With a CRC-32 after them.
pub fn sealed(bytes: &[u8]) -> Vec<u8> {
    [bytes, &crc32fast::hash(bytes).to_le_bytes()].concat()
}
