//! Which names are the same, which only look so, and which a new document may have.

use crate::api::Rejection;
use crate::change::{MAX_NAME_BYTES, is_valid_name};
pub use crate::naming::composed;
use unicode_normalization::UnicodeNormalization;
use unicode_security::skeleton;

/// Refuses a name that a browser, a file system or the eye would take for another. Older documents may have any.
pub fn check_form(name: &str) -> Result<(), Rejection> {
    let is_plain = |part: &str| part.trim() == part && !["", ".", ".."].contains(&&*shape(part));
    if !is_valid_name(name) {
        return Err(Rejection::BadName);
    }
    name.split('/').all(is_plain).then_some(()).ok_or(Rejection::OddName)
}

/// Two names look alike if they agree in either. One cannot do: a Cyrillic "В" looks like "B", but its lower case not like "b".
pub fn looks(name: &str) -> [String; 2] {
    [shape(&name.to_lowercase()), shape(name)]
}

/// Without invisible characters, and with one letter for all that Unicode calls confusable. ASCII stays as it is, or
/// "modern" would be taken for "modem".
fn shape(name: &str) -> String {
    let mut shape = String::with_capacity(name.len());
    for c in name.nfkd() {
        if c.is_ascii() { shape.push(c) } else { shape.extend(skeleton(c.encode_utf8(&mut [0; 4]))) }
    }
    Vec::from_iter(shape.split_whitespace()).join(" ")
}

/// The first of "plan (2).md", "plan (3).md" and so on that `is_free`.
pub fn with_suffix(name: &str, mut is_free: impl FnMut(&str) -> bool) -> String {
    let file = name.rfind('/').map_or(0, |slash| slash + 1);
    let dot = name.rfind('.').filter(|&dot| dot > file && name.len() - dot <= 16);
    let (stem, ending) = name.split_at(dot.unwrap_or(name.len()));
    let numbered = |number: u32| {
        let suffix = format!(" ({number}){ending}");
        format!("{}{suffix}", &stem[..stem.floor_char_boundary(MAX_NAME_BYTES - suffix.len())])
    };
    (2..).map(numbered).find(|name| is_free(name)).expect("there are fewer documents than numbers")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn look_alike(one: &str, other: &str) -> bool {
        looks(one).iter().zip(&looks(other)).any(|(one, other)| one == other)
    }

    #[test]
    fn case_invisible_characters_and_other_alphabets_make_look_alikes() {
        let pairs =
            [("log", "Log"), ("log", "lo\u{200b}g"), ("log", "l\u{43e}g"), ("BOX", "\u{412}OX"), ("Вода", "вода")];
        for (one, other) in pairs.into_iter().chain([("a b", "a\u{a0}b"), ("a b", "a  b"), ("file", "\u{fb01}le")]) {
            assert!(look_alike(one, other), "{other:?}");
        }
        for (one, other) in [("modem", "modern"), ("tank-1", "tank-l"), ("depot", "dépôt"), ("лед", "лёд")] {
            assert!(!look_alike(one, other), "{other:?}");
        }
    }

    #[test]
    fn a_new_name_has_no_part_that_is_empty_dotted_or_padded() {
        for name in [".", "..", "./log", "/log", "log ", "a/", "a//b", "a/../b", "a /b", "\u{200b}"] {
            assert_eq!(check_form(name), Err(Rejection::OddName), "{name:?}");
        }
        assert_eq!(check_form(".notes/ice core...md"), Ok(()));
    }

    #[test]
    fn a_suffix_goes_before_the_ending_and_fits() {
        assert_eq!(with_suffix("v1.2/plan.md", |name| !name.contains("(2)")), "v1.2/plan (3).md");
        assert_eq!(with_suffix("v1.2/.log", |_| true), "v1.2/.log (2)");
        assert!(is_valid_name(&with_suffix(&"ё".repeat(127), |_| true)));
    }
}
