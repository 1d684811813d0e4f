//! A client's own copy of a text, kept by applying splices one after another.

use driftline_text::Splice;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mirror {
    /// None once a splice did not fit.
    characters: Option<Vec<char>>,
}

impl Mirror {
    pub fn new(text: &str) -> Mirror {
        Mirror { characters: Some(text.chars().collect()) }
    }

    pub fn apply(&mut self, Splice { position, deleted, inserted }: &Splice) {
        self.characters.take_if(|characters| position + deleted > characters.len());
        if let Some(characters) = &mut self.characters {
            characters.splice(*position..position + deleted, inserted.chars());
        }
    }

    pub fn append(&mut self, text: &str) {
        self.characters.iter_mut().for_each(|characters| characters.extend(text.chars()));
    }

    /// None if a splice did not fit.
    pub fn text(&self) -> Option<String> {
        self.characters.as_ref().map(String::from_iter)
    }
}

/// `text` after the patches, if they fit.
pub fn apply(text: &str, patches: &[Splice]) -> Option<String> {
    let mut mirror = Mirror::new(text);
    patches.iter().for_each(|patch| mirror.apply(patch));
    mirror.text()
}
