//! The people and programs that work in the folder.

use super::judge::{Judge, count};
use crate::files::{close, write_and_close};
use crate::shell::Shell;
use driftline::files::probe::unnoticed;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::PathBuf;

pub struct Desk {
    pub rng: SmallRng,
    pub folder: PathBuf,
    pub names: Vec<String>,
    pub judge: Judge,
    pub story: Vec<String>,
    pub editors: Vec<Option<Buffer>>,
    pub logger: Option<Logger>,
    /// On the days on which editors are processes of their own. The other days' show nothing of who reads.
    pub sessions: Option<Sessions>,
    /// A save that has paused: its name, its file, and the rest.
    pub slow_save: Option<(String, File, String)>,
    /// A file's name and text, as git has them.
    pub commit: Option<(String, String)>,
    /// An editor's buffer before the last save, and its text after it.
    pub last_change: Option<(Buffer, String)>,
}

pub struct Sessions {
    /// It is apart from the desk's, so that old seeds keep their stories.
    pub rng: SmallRng,
    /// Of the loads that an editor makes with no new start.
    pub reloads_share: f64,
    /// Of the saves just before which it reads the file for a backup.
    pub backups_share: f64,
    pub shells: [Shell; 2],
}

#[derive(Clone)]
pub struct Buffer {
    pub name: String,
    pub text: String,
}

pub enum Logger {
    Open(File),
    /// It opens a hard link outside the folder for each line.
    Linked(PathBuf),
}

impl Desk {
    pub fn act(&mut self) {
        let (name, editor) = (self.any_name(), self.rng.random_range(0..self.editors.len()));
        // Two programs that write one file at once garble it by themselves.
        if self.finish_save() {
            return;
        }
        match self.rng.random_range(0..100) {
            0..20 => self.load(editor, &name),
            20..60 => self.edit_and_save(editor, true),
            60..70 => self.append(&name),
            70..86 => self.log(&name),
            86..88 => self.logger = None,
            88..90 => self.repeat_a_change(editor),
            90..95 => {
                self.judge.has_other_loads = true;
                self.commit = self
                    .read_openly(&name)
                    .filter(|text| !is_cut(text) && !text.trim().is_empty())
                    .map(|text| (name, text))
            }
            _ => self.check_out(),
        }
    }

    pub fn take_away(&mut self, name: &str) {
        self.finish_save();
        self.remove(name);
        if self.rng.random_bool(0.3) {
            self.story.push("a link takes its place".into());
            let _or_it_has_no_folder = symlink(self.folder.join(&self.names[1]), self.folder.join(name));
        }
    }

    /// Mostly the first, so that people meet.
    pub fn any_name(&mut self) -> String {
        if self.rng.random_bool(0.6) { &self.names[0] } else { self.names.choose(&mut self.rng).unwrap() }.clone()
    }

    /// For the check itself. The mirror does not see it.
    pub fn read(&self, name: &str) -> Option<String> {
        unnoticed(name.as_ref(), || {
            fs::read_to_string(Some(self.folder.join(name)).filter(|it| !it.is_symlink())?).ok()
        })
    }

    /// As `grep` or a backup does.
    pub fn read_astray(&mut self) {
        self.story.push("every file is read".into());
        self.judge.has_other_loads = true;
        let mut grep = self.sessions.as_ref().map(|_| Shell::start());
        for name in self.names.iter().filter(|name| self.read(name).is_some()) {
            match &mut grep {
                Some(grep) => _ = grep.read(&self.folder.join(name)),
                None => _ = self.read_openly(name),
            }
        }
    }

    fn read_openly(&self, name: &str) -> Option<String> {
        fs::read_to_string(Some(self.folder.join(name)).filter(|it| !it.is_symlink())?).ok()
    }

    pub fn load(&mut self, editor: usize, name: &str) {
        let text = if self.sessions.is_some() { self.read(name) } else { self.read_openly(name) };
        if let Some(it) = &mut self.sessions {
            if !it.rng.random_bool(it.reloads_share) {
                self.story.push(format!("editor {editor} starts"));
                it.shells[editor] = Shell::start();
            }
            if text.is_some() {
                it.shells[editor].read(&self.folder.join(name));
            }
        }
        let text = text.unwrap_or_default();
        self.judge.has_unseen_loads |= text.is_empty() || name != self.names[0];
        self.story.push(format!("editor {editor} loads {name}: {text:?}"));
        self.editors[editor] = (!is_cut(&text)).then(|| Buffer { name: name.into(), text });
    }

    pub fn edit_and_save(&mut self, editor: usize, may_falter: bool) {
        let Some(Buffer { name, text: old }) = self.editors[editor].clone() else { return };
        let mut lines = Vec::from_iter(old.lines().map(String::from));
        for _ in 0..self.rng.random_range(1..3) {
            let at = self.rng.random_range(0..lines.len() + 2).min(lines.len());
            match self.rng.random_range(0..10) {
                0..2 if at < lines.len() && lines.len() > 3 => drop(lines.remove(at)),
                2..6 if at < lines.len() => {
                    let new = self.judge.reworded(&lines[at], &mut self.rng);
                    new.into_iter().for_each(|new| lines[at] = new);
                }
                6 if at + 1 < lines.len() => lines[at..].rotate_left(1),
                _ => lines.insert(at, self.judge.new_line(&mut self.rng)),
            }
        }
        self.save_lines((editor, true), Buffer { name, text: old }, &lines, may_falter);
    }

    /// It is not `by_itself` if git writes the file.
    fn save_lines(&mut self, by: (usize, bool), loaded: Buffer, lines: &[impl AsRef<str>], may_falter: bool) {
        let (Buffer { name, text: old }, (editor, by_itself)) = (loaded, by);
        let text = String::from_iter(lines.iter().flat_map(|line| [line.as_ref(), "\n"]));
        if text == old || text.trim().is_empty() {
            return;
        }
        self.judge.editor_saved(&old, &text);
        self.last_change = Some((Buffer { name: name.clone(), text: old }, text.clone()));
        self.story.push(format!("editor {editor} saves {name}: {text:?}"));
        self.save(&name, &text, may_falter, by_itself.then_some(editor));
        self.editors[editor] = Some(Buffer { name, text });
    }

    /// An editor with the committed text gets the lines of the last save, as by a cherry-pick or the same fix made twice.
    fn repeat_a_change(&mut self, editor: usize) {
        let Some((Buffer { name, text: before }, after)) = self.last_change.take() else { return };
        let Some((_, old)) = self.commit.clone().filter(|it| it.0 == name) else { return };
        let mut lines = Vec::from_iter(old.lines().filter(|line| count(&before, line) == 0 || count(&after, line) > 0));
        for (at, line) in after.lines().enumerate().filter(|(_, it)| count(&before, it) + count(&old, it) == 0) {
            lines.insert(at.min(lines.len()), line);
            self.judge.revived.insert(line.into());
        }
        self.story.push(format!("editor {editor} repeats the last change on the commit"));
        self.save_lines((editor, false), Buffer { name, text: old.clone() }, &lines, true);
        // Its buffer is from elsewhere now, which no editor's would be that had only read and written this file.
        self.editors[editor].take_if(|_| self.sessions.is_some());
    }

    fn save(&mut self, name: &str, text: &str, may_falter: bool, editor: Option<usize>) {
        let (path, way) = (self.folder.join(name), self.rng.random_range(0..if may_falter { 10 } else { 8 }));
        if way < 4 || path.is_symlink() {
            self.unlink(name);
        }
        self.overwrite(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        self.judge.wrote(text);
        if self.judge.documents.values().all(|it| it.name.as_deref() != Some(name)) {
            self.judge.revived.extend(text.lines().map(String::from));
        }
        if let Some((it, editor)) = self.sessions.as_mut().zip(editor) {
            if it.rng.random_bool(it.backups_share) && path.exists() {
                self.story.push("  after it has read the file for a backup".into());
                self.judge.has_other_loads = true;
                if it.rng.random() {
                    self.story.push("  in a new process, which has recovered its buffer".into());
                    it.shells[editor] = Shell::start();
                }
                it.shells[editor].read(&path);
            }
            it.shells[editor].write(&path, text);
            return;
        }
        let mut file = File::create(path).unwrap();
        let (start, rest) = text.split_at(if way < 8 { text.len() } else { self.rng.random_range(0..text.len()) });
        file.write_all(start.as_bytes()).unwrap();
        if !rest.is_empty() {
            self.story.push(format!("  and pauses before {rest:?}"));
            self.slow_save = Some((name.into(), file, rest.into()));
        } else {
            close(file);
        }
    }

    pub fn finish_save(&mut self) -> bool {
        let Some((name, mut file, rest)) = self.slow_save.take() else { return false };
        self.story.push(format!("the save of {name} ends"));
        file.write_all(rest.as_bytes()).unwrap();
        close(file);
        true
    }

    /// A full disk stops a save in mid-line, with at least two lines to go. Returns what the file had.
    pub fn cut_short(&mut self, name: &str) -> Option<String> {
        let text = self.read(name)?;
        let (start, rest) = text.split_at(self.rng.random_range(0..=text.len()));
        let lines_to_go = rest.lines().skip(1).filter(|line| !line.is_empty()).count();
        (is_cut(start) && !rest.starts_with('\n') && lines_to_go > 1).then_some(())?;
        self.story.push(format!("a save of {name} breaks off after {start:?}"));
        write_and_close(&self.folder.join(name), start);
        Some(text)
    }

    fn open_to_append(&self, name: &str) -> Option<File> {
        let path = Some(self.folder.join(name)).filter(|it| !it.is_symlink())?;
        File::options().create(true).append(true).open(path).ok()
    }

    pub fn append(&mut self, name: &str) {
        if let Some(file) = self.open_to_append(name) {
            self.add_line(&file, &format!("the shell adds to {name}"));
            close(file);
        }
    }

    fn add_line(&mut self, mut file: &File, who: &str) {
        let line = self.judge.unique_line(&mut self.rng) + "\n";
        self.story.push(format!("{who}: {line:?}"));
        if file.metadata().unwrap().len() == 0 {
            // There `>>` does just what `>` does.
            self.judge.has_unseen_loads = true;
            self.judge.typed(line.trim_end());
        }
        file.write_all(line.as_bytes()).unwrap();
        self.judge.wrote(&line);
    }

    fn log(&mut self, name: &str) {
        let file = match &self.logger {
            Some(Logger::Open(file)) => file.try_clone().unwrap(),
            Some(Logger::Linked(path)) => File::options().append(true).open(path).unwrap(),
            None if self.read(name).is_some() && self.rng.random_bool(0.3) => {
                let outside = self.folder.with_file_name(format!("link-{}", self.story.len()));
                self.story.push(format!("a logger gets a hard link to {name}"));
                self.judge.has_unseen_loads = true;
                fs::hard_link(self.folder.join(name), &outside).unwrap();
                return self.logger = Some(Logger::Linked(outside));
            }
            None => {
                self.story.push(format!("a logger opens {name}"));
                return self.logger = self.open_to_append(name).map(Logger::Open);
            }
        };
        self.add_line(&file, "the logger writes");
    }

    /// As `logrotate` does it, with or without `copytruncate`, `create` and `compress`.
    pub fn rotate(&mut self, name: &str, [copies, creates, packs]: [bool; 3]) {
        let Some(text) = self.read(name).filter(|it| !is_cut(it)) else { return };
        self.story.push(format!("{name} is rotated: copied {copies}, made anew {creates}, packed {packs}"));
        let (log, old) = (self.folder.join(name), self.folder.join(format!("{name}.{}", self.story.len())));
        self.judge.rotated(name, &text);
        self.judge.has_unseen_loads = true;
        if copies { fs::copy(&log, &old).map(drop) } else { fs::rename(&log, &old) }.unwrap();
        self.logger.take_if(|_| !copies);
        if copies || creates {
            write_and_close(&log, "");
        }
        if packs {
            self.judge.awaited.retain(|line| count(&text, line) == 0);
            fs::write(old.with_added_extension("zst"), zstd::encode_all(text.as_bytes(), 0).unwrap()).unwrap();
            fs::remove_file(old).unwrap();
        }
    }

    fn check_out(&mut self) {
        let Some((name, text)) = self.commit.clone() else { return };
        self.story.push(format!("git checks {name} out: {text:?}"));
        self.unlink(&name);
        self.save(&name, &text, false, None);
    }

    pub fn remove(&mut self, name: &str) {
        self.story.push(format!("{name} is removed"));
        self.judge.has_unseen_loads = true;
        self.unlink(name);
    }

    fn unlink(&mut self, name: &str) {
        self.overwrite(name);
        let path = self.folder.join(name);
        let inode = path.symlink_metadata().ok().map(|it| it.ino());
        self.logger.take_if(|logger| match logger {
            Logger::Open(file) => Some(file.metadata().unwrap().ino()) == inode,
            Logger::Linked(path) => Some(path.metadata().unwrap().ino()) == inode,
        });
        let _ = fs::remove_file(path);
    }

    /// What people destroy themselves before it is imported cannot be expected anywhere.
    fn overwrite(&mut self, name: &str) {
        let old = self.read(name).unwrap_or_default();
        self.judge.awaited.retain(|line| !old.lines().any(|it| it == line));
    }
}

fn is_cut(text: &str) -> bool {
    !text.is_empty() && !text.ends_with('\n')
}
