//! One seed: a mirror, the people at its folder, a colleague, and faults.

use super::desk::{Desk, Sessions};
use super::judge::{Judge, Shown, count};
use crate::editors::Running;
use crate::files::{write, write_and_close};
use crate::shell::Shell;
use crate::station::Station;
use driftline::Client;
use driftline::client::{document_path, segment};
use driftline::files::{Report, Watch, probe};
use driftline::http::documents::{Document, Listed};
use futures_util::FutureExt;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::{Value, json};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::time::Duration;
use std::{fs, io};

pub struct Day<'a> {
    station: &'a Station,
    peer: Client,
    scene: Rc<Scene>,
    watch: Option<Watch>,
    /// Draws stray readers, rotations and a full inotify. It is apart from the desk's, so that old seeds keep their stories.
    weather: SmallRng,
    /// Draws `git clean -x`, on the days that have it.
    cleanings: Option<SmallRng>,
    /// In the place of the watch, the `mirror` of the program that `MIRROR` names.
    other_program: Option<Running>,
    _home: tempfile::TempDir,
}

/// Of a lone writer. The shares are of the saves before which a colleague writes, or `grep` reads the file.
#[derive(Clone, Copy, Debug)]
pub struct Habit {
    pub reopens: bool,
    pub colleagues_share: f64,
    pub stray_share: f64,
    pub is_blind: bool,
}

struct Scene {
    desk: RefCell<Desk>,
    /// What happens after so many more changes to the disk.
    surprise: Cell<Option<(u32, Surprise)>>,
    told: RefCell<String>,
    /// The system has no watch to spare.
    is_blind: Cell<bool>,
    /// The volume cannot swap two files.
    is_a_share: Cell<bool>,
}

#[derive(Clone, Copy, Debug)]
enum Surprise {
    Kill,
    FullDisk,
    SomebodyActs,
}

impl probe::Probe for Scene {
    fn before_change(&self) -> io::Result<()> {
        match self.surprise.take() {
            Some((0, Surprise::Kill)) => resume_unwind(Box::new(Surprise::Kill)),
            Some((0, Surprise::SomebodyActs)) => self.desk.borrow_mut().act(),
            full @ Some((0, Surprise::FullDisk)) => {
                self.surprise.set(full);
                return Err(io::ErrorKind::StorageFull.into());
            }
            later => self.surprise.set(later.map(|(changes, it)| (changes - 1, it))),
        }
        Ok(())
    }

    fn before_watch(&self) -> io::Result<()> {
        if self.is_blind.get() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn can_swap(&self) -> bool {
        !self.is_a_share.get()
    }

    fn may_tell_processes_apart(&self) -> bool {
        self.desk.borrow().sessions.is_some()
    }

    fn hear(&self, line: &str) {
        self.told.borrow_mut().push_str(line);
        self.desk.borrow_mut().story.push(format!("    {}", &line[..line.floor_char_boundary(170)]));
    }
}

impl<'a> Day<'a> {
    pub async fn begin(station: &'a Station, seed: u64) -> Day<'a> {
        Day::begin_with(station, seed, None).await
    }

    /// With `shares` of reloads and of backups, editors have [`Sessions`].
    pub async fn begin_with(station: &'a Station, seed: u64, shares: Option<[f64; 2]>) -> Day<'a> {
        let sessions = shares.map(|[reloads_share, backups_share]| Sessions {
            rng: SmallRng::seed_from_u64(seed.rotate_left(32)),
            reloads_share,
            backups_share,
            shells: [(); 2].map(|()| Shell::start()),
        });
        let (peer, home) = (station.client(), tempfile::tempdir().unwrap());
        for Listed { identity, .. } in peer.get::<Vec<Listed>>("/v1/docs").await.unwrap() {
            peer.delete::<Value>(&document_path(&identity)).await.unwrap();
        }
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut desk = Desk {
            editors: vec![None; rng.random_range(1..3)],
            rng,
            folder: home.path().join("work"),
            names: ["log", "plan", "hut/list"].map(|name| format!("{name}{seed}")).into(),
            judge: Judge::default(),
            story: Vec::new(),
            logger: None,
            sessions,
            slow_save: None,
            commit: None,
            last_change: None,
        };
        desk.judge.has_other_loads = desk.editors.len() > 1;
        let name = desk.names[0].clone();
        let (surprise, told, is_blind, is_a_share) = Default::default();
        let scene = Rc::new(Scene { desk: desk.into(), surprise, told, is_blind, is_a_share });
        probe::attach(scene.clone());
        let weather = SmallRng::seed_from_u64(!seed);
        let mut day =
            Day { station, peer, scene, watch: None, weather, cleanings: None, other_program: None, _home: home };
        day.begin_document(&name, 6).await;
        day.read_documents(false).await.unwrap();
        day.settle().await.unwrap();
        day.at_desk(|desk| desk.load(0, &name));
        day
    }

    pub fn with_cleanings(&mut self) -> &mut Self {
        self.cleanings = Some(SmallRng::seed_from_u64(self.weather.random()));
        self
    }

    pub fn story(&self) -> String {
        self.at_desk(|desk| desk.story.join("\n"))
    }

    /// Since the last call.
    pub fn has_told(&self, words: &str) -> bool {
        self.scene.told.take().contains(words)
    }

    fn at_desk<T>(&self, act: impl FnOnce(&mut Desk) -> T) -> T {
        act(&mut self.scene.desk.borrow_mut())
    }

    fn draw(&self, below: u32) -> u32 {
        self.at_desk(|desk| desk.rng.random_range(0..below))
    }

    fn record(&self, event: String) {
        self.at_desk(|desk| desk.story.push(event));
    }

    pub fn set_blind(&self, is_blind: bool) {
        self.scene.is_blind.set(is_blind);
        self.record(format!("inotify is full: {is_blind}"));
        self.at_desk(|desk| desk.judge.has_unseen_loads |= is_blind);
    }

    pub async fn live(&mut self, has_weather: bool) -> Result<(), String> {
        // Only a running mirror can follow a logger whose file has no name.
        let has_faults = self.draw(2) == 0 && self.cleanings.is_none();
        let [strays, blinks, rotations, shares] = [[0.0, 0.1, 0.8], [0.0, 0.0, 0.15], [0.0, 0.0, 0.1], [0.0, 0.0, 0.5]]
            .map(|shares| if has_weather { shares[self.weather.random_range(0..3)] } else { 0.0 });
        self.scene.is_a_share.set(self.weather.random_bool(shares));
        self.record(format!("the volume is a share: {}", self.scene.is_a_share.get()));
        for _ in 0..4 + self.draw(28) {
            if self.weather.random_bool(strays) {
                self.at_desk(Desk::read_astray);
            }
            if self.weather.random_bool(rotations) {
                self.rotate().await?;
            }
            if self.cleanings.as_mut().is_some_and(|it| it.random_bool(0.2)) {
                self.clean().await?;
            }
            if self.weather.random_bool(blinks) {
                self.set_blind(!self.scene.is_blind.get());
            }
            match self.draw(10) {
                0..7 => self.at_desk(Desk::act),
                7..9 => self.colleague_edits().await,
                _ => self.colleague_refiles().await,
            }
            for _ in 0..[0, 1, 2, 2, 3][self.draw(5) as usize] {
                let kind = [Surprise::Kill, Surprise::FullDisk, Surprise::SomebodyActs].get(self.draw(6) as usize);
                let changes = self.draw(40).min(self.draw(40));
                self.scene.surprise.set(kind.filter(|_| has_faults).map(|&kind| (changes, kind)));
                self.look().await?;
            }
            match self.draw(30) {
                0 => self.fail_a_save().await?,
                1 => self.lose_a_file().await?,
                _ => {}
            }
        }
        self.check_at_rest().await?;
        self.put_all_back().await
    }

    async fn put_all_back(&self) -> Result<(), String> {
        let folder = self.at_desk(|desk| desk.folder.clone());
        for report in Report::all_in(&folder).unwrap() {
            let before = self.shown(&report.identity).await.text;
            report.put_back(&folder, &self.peer).await.map_err(|error| format!("a report is of no use: {error:#}"))?;
            let after = self.shown(&report.identity).await.text;
            let mut lines = after.lines();
            if !before.lines().all(|line| lines.any(|it| it == line))
                || report.replaced.lines.iter().any(|line| count(&after, line) == 0)
            {
                return Err(format!("to put {:?} back has made {after:?} of {before:?}", report.replaced.lines));
            }
        }
        Ok(())
    }

    /// The person changes the file as it stands, and saves. Returns whether the document then reads otherwise, and whether
    /// it does or has a conflict.
    pub async fn save_with_care(&mut self, habit: Habit) -> Result<[bool; 2], String> {
        if self.at_desk(|desk| desk.rng.random_bool(habit.colleagues_share)) {
            self.colleague_edits().await;
            self.settle().await?;
        }
        if self.weather.random_bool(habit.stray_share) {
            self.at_desk(Desk::read_astray);
        }
        let (name, saved) = self.at_desk(|desk| {
            let name = desk.names[0].clone();
            if habit.reopens || desk.editors[0].as_ref().map(|it| &it.text) != desk.read(&name).as_ref() {
                desk.load(0, &name);
            }
            desk.edit_and_save(0, false);
            (name.clone(), desk.read(&name).unwrap())
        });
        self.settle().await?;
        let Shown { text, conflicts, .. } = self.shown(&name).await;
        if text == saved && conflicts.is_empty() {
            return Ok([false; 2]);
        } else if conflicts.is_empty()
            && self.other_program.is_none()
            && !text.split_whitespace().eq(saved.split_whitespace())
        {
            return Err("the save was overruled, with no conflict".into());
        }
        if std::env::var_os("STORIES").is_some() {
            println!("{}\nThat conflict was needless.", self.story());
        }
        for id in conflicts.iter().map(|it| &it.id) {
            let _or_it_went_with_another =
                self.peer.post::<Value>(&format!("/v1/conflicts/{id}/settle"), &json!({})).await;
        }
        self.settle().await.map(|_| [text != saved, true])
    }

    /// If no look missed it, a file that is removed and begun anew is like one that is replaced on purpose.
    async fn lose_a_file(&mut self) -> Result<(), String> {
        let name = self.at_desk(Desk::any_name);
        self.look().await?;
        self.at_desk(|desk| desk.take_away(&name));
        self.look().await?;
        if self.draw(2) == 0 {
            self.at_desk(|desk| desk.append(&name));
        }
        self.settle().await.map(drop)
    }

    /// Removes the bases and the kept files, if that takes no line with it that is only there.
    async fn clean(&mut self) -> Result<(), String> {
        self.at_desk(Desk::finish_save);
        self.settle().await?;
        self.settle().await?;
        self.at_desk(|desk| {
            let has_its_text = |name: &String| {
                let shown = desk.judge.documents.values().find(|it| it.name.as_ref() == Some(name));
                desk.read(name).as_ref() == shown.map(|it| &it.text)
            };
            if desk.judge.awaited.is_empty() && desk.names.iter().all(has_its_text) {
                desk.story.push("git clean -x".into());
                fs::remove_dir_all(desk.folder.join(".driftline-bases")).unwrap();
                let entries = ["", "hut"].into_iter().flat_map(|it| fs::read_dir(desk.folder.join(it))).flatten();
                let kept =
                    entries.map(|it| it.unwrap().path()).filter(|it| it.to_string_lossy().contains("saved-during"));
                kept.for_each(|it| fs::remove_file(it).unwrap());
            }
        });
        self.settle().await.map(drop)
    }

    async fn rotate(&mut self) -> Result<(), String> {
        self.at_desk(Desk::finish_save);
        self.settle().await?;
        let way = self.weather.random();
        self.at_desk(|desk| desk.rotate(&desk.names[0].clone(), way));
        self.settle().await.map(drop)
    }

    async fn fail_a_save(&mut self) -> Result<(), String> {
        self.at_desk(Desk::finish_save);
        self.settle().await?;
        let name = self.at_desk(Desk::any_name);
        let Some(whole) = self.at_desk(|desk| desk.cut_short(&name)) else { return Ok(()) };
        self.settle().await?;
        self.record("that save is made again".into());
        self.at_desk(|desk| write_and_close(&desk.folder.join(&name), whole));
        Ok(())
    }

    async fn begin_document(&self, name: &str, lines: u32) {
        let text = self.at_desk(|it| String::from_iter((0..lines).map(|_| it.judge.new_line(&mut it.rng) + "\n")));
        write(self.station, name, &text).await;
    }

    async fn colleague_edits(&self) {
        let name = self.at_desk(Desk::any_name);
        self.record(format!("a colleague writes in {name}"));
        if let Ok(Document { text, .. }) = self.peer.get(&document_path(&name)).await {
            let edit = self.at_desk(|Desk { rng, judge, story, .. }| {
                let lines = Vec::from_iter(text.lines());
                let at = rng.random_range(0..lines.len() + 2).min(lines.len());
                let start = lines[..at].iter().map(|line| line.len() + 1).sum::<usize>();
                let patches = match (rng.random_range(0..10), lines.get(at)) {
                    (0..2, Some(line)) => json!([[start, line.len() + 1, ""]]),
                    (2, Some(line)) => json!([[start, line.len() + 1, ""], [0, 0, format!("{line}\n")]]),
                    (3, Some(line)) => json!([[start, line.len() + 1, format!("{line}\n")]]),
                    (4..6, Some(line)) if let Some(new) = judge.reworded(line, rng) => {
                        let same = line.bytes().zip(new.bytes()).take_while(|(a, b)| a == b).count();
                        json!([[start + same, line.len() - same, new[same..]]])
                    }
                    _ => json!([[start, 0, judge.new_line(rng) + "\n"]]),
                };
                json!({"id": format!("{name}-{}", story.len()), "patches": patches})
            });
            self.peer.post::<Value>(&format!("{}/edits", document_path(&name)), &edit).await.unwrap();
        } else {
            self.begin_document(&name, 1 + self.draw(4)).await;
        }
        self.read_documents(false).await.unwrap();
    }

    async fn colleague_refiles(&self) {
        let (name, to) = self.at_desk(|it| (it.any_name(), it.names[it.rng.random_range(0..3)].clone()));
        let (peer, path) = (&self.peer, document_path(&name));
        let (what, answer): (_, anyhow::Result<Value>) = match self.draw(4) {
            0 => ("trashes", peer.delete(&path).await),
            1 => ("restores", peer.post(&format!("/v1/trash/{}/restore", segment(&name)), &json!({})).await),
            _ => ("renames", peer.post(&format!("{path}/rename"), &json!({"to": to})).await),
        };
        if answer.is_ok() {
            self.record(format!("a colleague {what} {name}"));
            self.at_desk(|desk| desk.judge.has_unseen_loads = true);
            self.at_desk(|desk| desk.judge.refiled());
            self.read_documents(false).await.unwrap();
        }
    }

    async fn shown(&self, document: &str) -> Shown {
        let Document { name, text, .. } = self.peer.get(&document_path(document)).await.unwrap();
        let conflicts = self.peer.get(&format!("/v1/conflicts?doc={}", segment(document))).await.unwrap_or_default();
        Shown { name, text, conflicts }
    }

    /// Returns whether any has changed.
    async fn read_documents(&self, is_judged: bool) -> Result<bool, String> {
        let listed = self.peer.get::<Vec<Listed>>("/v1/docs").await.unwrap().into_iter().map(|it| it.identity);
        let mut has_changed = false;
        for identity in self.at_desk(|desk| BTreeSet::from_iter(listed.chain(desk.judge.documents.keys().cloned()))) {
            let Document { name, text, .. } = self.peer.get(&document_path(&identity)).await.unwrap();
            if self.at_desk(|it| it.judge.documents.get(&identity).is_some_and(|it| it.name == name && it.text == text))
            {
                continue;
            }
            let now = self.shown(&identity).await;
            let marked = Vec::from_iter(
                now.conflicts.iter().map(|it| (&it.text, Vec::from_iter(it.sides.iter().map(|it| &it.text)))),
            );
            self.record(format!("    => {}: {:?}, marked {marked:?}", name.as_deref().unwrap_or("trash"), now.text));
            self.at_desk(|desk| if is_judged { desk.judge.check(&identity, &now) } else { Ok(()) })?;
            self.at_desk(|desk| desk.judge.accept(&identity, now));
            has_changed = true;
        }
        Ok(has_changed)
    }

    async fn look(&mut self) -> Result<bool, String> {
        let folder = self.at_desk(|desk| desk.folder.clone());
        if let Some(program) = std::env::var_os("MIRROR") {
            let mut command = Command::new(program);
            command.arg("mirror").arg(folder).arg("--dir").arg(self.station.folder.path());
            let start = || Running(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
            self.other_program.get_or_insert_with(start);
            tokio::time::sleep(Duration::from_millis(400)).await;
            return self.read_documents(true).await;
        }
        let open = || Watch::open(&self.station.folder, &folder, Default::default()).unwrap();
        let surprise = self.scene.surprise.take();
        self.record(surprise.map_or("  look".into(), |it| format!("  look, with {it:?}")));
        let mut watch = self.watch.take().unwrap_or_else(open);
        self.scene.surprise.set(surprise);
        watch.forget_failures();
        // A logger outlasts the mirror's patience, and a slow save does not.
        let is_long = self.at_desk(|desk| desk.slow_save.is_none()) && surprise.is_none();
        watch.patience = if is_long { Duration::ZERO } else { Duration::MAX };
        match AssertUnwindSafe(watch.look(&self.peer)).catch_unwind().await {
            Ok(looked) => {
                looked.unwrap_or_else(|error| self.record(format!("    it fails: {error:#}")));
                self.watch = Some(watch);
            }
            Err(kill) if kill.is::<Surprise>() => {
                self.record("    killed".into());
                self.at_desk(|desk| desk.judge.has_unseen_loads = true)
            }
            Err(_) => return Err("the mirror has panicked".into()),
        }
        self.scene.surprise.set(None);
        self.read_documents(true).await
    }

    /// Returns whether any document has changed.
    async fn settle(&mut self) -> Result<bool, String> {
        Ok(self.look().await? | self.look().await? | self.look().await?)
    }

    async fn check_at_rest(&mut self) -> Result<(), String> {
        self.at_desk(|desk| {
            desk.finish_save();
            desk.logger = None;
            let links = Vec::from_iter(desk.names.iter().filter(|it| desk.folder.join(it).is_symlink()).cloned());
            links.iter().for_each(|link| desk.remove(link));
        });
        self.settle().await?;
        self.settle().await?;
        self.scene.told.take();
        self.look().await?;
        let told = self.scene.told.take();
        self.at_desk(|desk| {
            let entries = ["", "hut"].into_iter().flat_map(|it| fs::read_dir(desk.folder.join(it))).flatten();
            let names = entries.map(|it| it.unwrap().path().strip_prefix(&desk.folder).unwrap().display().to_string());
            // For good, the mirror may refuse only a change to a document in the trash, and an empty file with no archive.
            let is_refused = |name: &String| {
                let is_for_good = |it: &&str| {
                    it.contains("is in the trash") || desk.judge.has_rotated_a_save && it.contains("it is empty")
                };
                let refusals = told.split("warning: ").filter(is_for_good);
                refusals.into_iter().any(|it| it.starts_with(&format!("cannot import {name}:")))
            };
            let refused = Vec::from_iter(names.filter(is_refused));
            let kept = String::from_iter(refused.iter().filter_map(|name| desk.read(name)));
            if let Some(line) = desk.judge.awaited.iter().find(|line| count(&kept, line) == 0) {
                return Err(format!("{line:?} was saved, and is in no document and no file that was named"));
            }
            let is_blocked = |name: &String| {
                let causes =
                    [format!("called {name}, but another file"), format!("{name} is still the file of another")];
                refused.contains(name) || causes.iter().any(|cause| told.contains(cause))
            };
            for Shown { name, text, .. } in desk.judge.documents.values() {
                if let Some(name) = name.as_ref().filter(|&it| desk.read(it).as_ref() != Some(text) && !is_blocked(it))
                {
                    return Err(format!("{name} differs from its file, {:?}", desk.read(name)));
                }
            }
            Ok(())
        })?;
        self.watch = None;
        if self.settle().await? { Err("a new mirror has changed a document".into()) } else { Ok(()) }
    }
}
