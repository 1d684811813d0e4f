//! One adapter for each engine, with its default options.

use crate::workload::Patch;
use automerge::{ReadDoc, transaction::Transactable};
use diamond_types::list::{ListCRDT, encoding};
use driftline_lab::trace::Author;
use driftline_text::{Document, Edit, Version};
use jumprope::JumpRope;
use yrs::{GetString, ReadTxn, Text, Transact, updates::decoder::Decode};

pub trait Engine: Sized {
    /// Peer ids have each library's default width and sort in the order of `peer`.
    fn new(peer: u8) -> Self;
    /// One edit in one transaction.
    fn edit(&mut self, patch: &Patch);
    /// Like `edit`, and returns the encoded update.
    fn edit_update(&mut self, patch: &Patch) -> Vec<u8>;
    fn apply(&mut self, update: &[u8]);
    fn text(&self) -> String;
    fn snapshot(&mut self) -> Vec<u8>;
    fn load(snapshot: &[u8]) -> Self;
    /// Gives back all the memory that it can, given that everyone has seen everything.
    fn clean_up(&mut self) {}
}

const ID64: u64 = 0x9e37_79b9_7f4a_7c00;
const YRS_ID: u64 = ID64 >> 11;
const LOADER: u8 = 200;

pub struct Driftline(Document, Author);

impl Engine for Driftline {
    fn new(peer: u8) -> Self {
        Driftline(Document::new(), Author::new(peer.into()))
    }
    fn edit(&mut self, patch: &Patch) {
        self.1.write(&mut self.0, patch, |edit| drop(std::hint::black_box(edit))).unwrap();
    }
    /// Each edit follows its length.
    fn edit_update(&mut self, patch: &Patch) -> Vec<u8> {
        let mut update = Vec::new();
        let frame = |edit: Edit| {
            let mut bytes = Vec::new();
            edit.encode(&mut bytes);
            update.extend(postcard::to_allocvec(&bytes).unwrap());
        };
        self.1.write(&mut self.0, patch, frame).unwrap();
        update
    }
    fn apply(&mut self, mut update: &[u8]) {
        while !update.is_empty() {
            let bytes;
            (bytes, update) = postcard::take_from_bytes(update).unwrap();
            self.0.apply(&Edit::decode(bytes).unwrap()).unwrap();
        }
    }
    fn text(&self) -> String {
        self.0.text()
    }
    fn snapshot(&mut self) -> Vec<u8> {
        self.0.snapshot()
    }
    fn load(snapshot: &[u8]) -> Self {
        Driftline(Document::from_snapshot(snapshot).unwrap(), Author::new(LOADER.into()))
    }
    /// Only ever called on a document's sole author.
    fn clean_up(&mut self) {
        self.0.purge(&Version::from(vec![self.1.written()]));
    }
}

pub struct Yrs(yrs::Doc, yrs::TextRef);

impl Yrs {
    fn splice(&self, patch: &Patch) -> yrs::TransactionMut<'_> {
        let mut txn = self.0.transact_mut();
        if patch.deleted > 0 {
            self.1.remove_range(&mut txn, patch.byte_position, patch.bytes_deleted);
        }
        if !patch.inserted.is_empty() {
            self.1.insert(&mut txn, patch.byte_position, &patch.inserted);
        }
        txn
    }
}

impl Engine for Yrs {
    fn new(peer: u8) -> Self {
        let doc = yrs::Doc::with_client_id(YRS_ID + peer as u64);
        let text = doc.get_or_insert_text("t");
        Yrs(doc, text)
    }
    fn edit(&mut self, patch: &Patch) {
        self.splice(patch);
    }
    fn edit_update(&mut self, patch: &Patch) -> Vec<u8> {
        self.splice(patch).encode_update_v1()
    }
    fn apply(&mut self, update: &[u8]) {
        let update = yrs::Update::decode_v1(update).unwrap();
        self.0.transact_mut().apply_update(update).unwrap();
    }
    fn text(&self) -> String {
        self.1.get_string(&self.0.transact())
    }
    fn snapshot(&mut self) -> Vec<u8> {
        self.0.transact().encode_state_as_update_v2(&Default::default())
    }
    fn load(snapshot: &[u8]) -> Self {
        let this = Self::new(LOADER);
        let update = yrs::Update::decode_v2(snapshot).unwrap();
        this.0.transact_mut().apply_update(update).unwrap();
        this
    }
}

pub struct Loro<const SHALLOW: bool>(loro::LoroDoc, loro::LoroText);

impl<const SHALLOW: bool> Loro<SHALLOW> {
    fn wrap(doc: loro::LoroDoc, peer: u8) -> Self {
        doc.set_peer_id(ID64 + peer as u64).unwrap();
        let text = doc.get_text("t");
        Loro(doc, text)
    }
}

impl<const SHALLOW: bool> Engine for Loro<SHALLOW> {
    fn new(peer: u8) -> Self {
        Self::wrap(loro::LoroDoc::new(), peer)
    }
    fn edit(&mut self, patch: &Patch) {
        if patch.deleted > 0 {
            self.1.delete(patch.position, patch.deleted).unwrap();
        }
        if !patch.inserted.is_empty() {
            self.1.insert(patch.position, &patch.inserted).unwrap();
        }
        self.0.commit();
    }
    fn edit_update(&mut self, patch: &Patch) -> Vec<u8> {
        let before = self.0.oplog_vv();
        self.edit(patch);
        self.0.export(loro::ExportMode::updates(&before)).unwrap()
    }
    fn apply(&mut self, update: &[u8]) {
        self.0.import(update).unwrap();
    }
    fn text(&self) -> String {
        self.1.to_string()
    }
    fn snapshot(&mut self) -> Vec<u8> {
        let tip = self.0.oplog_frontiers();
        let mode = if SHALLOW { loro::ExportMode::shallow_snapshot(&tip) } else { loro::ExportMode::Snapshot };
        self.0.export(mode).unwrap()
    }
    fn load(snapshot: &[u8]) -> Self {
        Self::wrap(loro::LoroDoc::from_snapshot(snapshot).unwrap(), LOADER)
    }
    fn clean_up(&mut self) {
        if SHALLOW {
            *self = Self::load(&self.snapshot());
        }
        self.0.free_history_cache();
        self.0.free_diff_calculator();
        self.0.compact_change_store();
    }
}

pub struct Automerge(automerge::AutoCommit, automerge::ObjId);

fn actor(peer: u8) -> automerge::ActorId {
    automerge::ActorId::from([peer; 16])
}

impl Engine for Automerge {
    fn new(peer: u8) -> Self {
        // Every replica makes the same first change, so all share one text object.
        let mut doc = automerge::AutoCommit::new().with_actor(actor(255));
        let text = doc.put_object(automerge::ROOT, "t", automerge::ObjType::Text).unwrap();
        doc.commit();
        Automerge(doc.with_actor(actor(peer)), text)
    }
    fn edit(&mut self, patch: &Patch) {
        self.0.splice_text(&self.1, patch.position, patch.deleted as isize, &patch.inserted).unwrap();
        self.0.commit();
    }
    fn edit_update(&mut self, patch: &Patch) -> Vec<u8> {
        self.edit(patch);
        self.0.get_last_local_change().unwrap().raw_bytes().to_vec()
    }
    fn apply(&mut self, update: &[u8]) {
        self.0.apply_changes([automerge::Change::from_bytes(update.to_vec()).unwrap()]).unwrap();
    }
    fn text(&self) -> String {
        self.0.text(&self.1).unwrap()
    }
    fn snapshot(&mut self) -> Vec<u8> {
        self.0.save()
    }
    fn load(snapshot: &[u8]) -> Self {
        let doc = automerge::AutoCommit::load(snapshot).unwrap().with_actor(actor(LOADER));
        let text = doc.get(automerge::ROOT, "t").unwrap().unwrap().1;
        Automerge(doc, text)
    }
}

pub struct Diamond(ListCRDT, diamond_types::AgentId);

impl Diamond {
    fn wrap(mut doc: ListCRDT, peer: u8) -> Self {
        let agent = doc.get_or_create_agent_id(&format!("peer{peer:04}"));
        Diamond(doc, agent)
    }
}

impl Engine for Diamond {
    fn new(peer: u8) -> Self {
        Self::wrap(ListCRDT::new(), peer)
    }
    fn edit(&mut self, patch: &Patch) {
        if patch.deleted > 0 {
            self.0.delete_without_content(self.1, patch.position..patch.position + patch.deleted);
        }
        if !patch.inserted.is_empty() {
            self.0.insert(self.1, patch.position, &patch.inserted);
        }
    }
    fn edit_update(&mut self, patch: &Patch) -> Vec<u8> {
        let before = self.0.oplog.local_version();
        self.edit(patch);
        self.0.oplog.encode_from(encoding::ENCODE_PATCH, &before)
    }
    fn apply(&mut self, update: &[u8]) {
        self.0.merge_data_and_ff(update).unwrap();
    }
    fn text(&self) -> String {
        self.0.branch.content().to_string()
    }
    fn snapshot(&mut self) -> Vec<u8> {
        self.0.oplog.encode(encoding::ENCODE_FULL)
    }
    fn load(snapshot: &[u8]) -> Self {
        Self::wrap(ListCRDT::load_from(snapshot).unwrap(), LOADER)
    }
}

/// cola holds no text, so it is paired with a rope. Updates and snapshots are framed with postcard.
pub struct Cola(cola::Replica, JumpRope);

type ColaUpdate<'a> = (Option<cola::Deletion>, Option<(cola::Insertion, &'a str)>);

impl Cola {
    fn splice<'a>(&mut self, patch: &'a Patch) -> ColaUpdate<'a> {
        let del = (patch.deleted > 0).then(|| {
            self.1.remove(patch.position..patch.position + patch.deleted);
            self.0.deleted(patch.position..patch.position + patch.deleted)
        });
        let ins = (!patch.inserted.is_empty()).then(|| {
            self.1.insert(patch.position, &patch.inserted);
            (self.0.inserted(patch.position, patch.inserted.chars().count()), patch.inserted.as_str())
        });
        (del, ins)
    }
}

impl Engine for Cola {
    fn new(peer: u8) -> Self {
        Cola(cola::Replica::new(ID64, 0).fork(ID64 + 1 + peer as u64), JumpRope::new())
    }
    fn edit(&mut self, patch: &Patch) {
        std::hint::black_box(self.splice(patch));
    }
    fn edit_update(&mut self, patch: &Patch) -> Vec<u8> {
        postcard::to_allocvec(&self.splice(patch)).unwrap()
    }
    fn apply(&mut self, update: &[u8]) {
        let (del, ins): ColaUpdate = postcard::from_bytes(update).unwrap();
        if let Some(del) = del {
            for range in self.0.integrate_deletion(&del).into_iter().rev() {
                self.1.remove(range);
            }
        }
        if let Some((ins, text)) = ins {
            self.1.insert(self.0.integrate_insertion(&ins).unwrap(), text);
        }
    }
    fn text(&self) -> String {
        self.1.to_string()
    }
    fn snapshot(&mut self) -> Vec<u8> {
        postcard::to_allocvec(&(self.0.encode().as_bytes(), self.text())).unwrap()
    }
    fn load(snapshot: &[u8]) -> Self {
        let (replica, text): (&[u8], &str) = postcard::from_bytes(snapshot).unwrap();
        let replica = cola::EncodedReplica::from_bytes(replica);
        Cola(cola::Replica::decode(ID64 + 1 + LOADER as u64, &replica).unwrap(), JumpRope::from(text))
    }
}
