//! The rules that keep the promises, by name.
//!
//! Code that enforces a rule asks [`Rule::holds`], so a search for the name finds every such place. In an ordinary
//! build the answer is the constant `true`. With the `sabotage` feature a test can drop one rule, to prove that the
//! checks notice.

#![deny(missing_docs)]

/// A rule on which safety rests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A new edit never names an item that its author knows is deleted.
    VisibleAnchor,
    /// When a marker goes, its right neighbour takes over stopping the insertion scan.
    Barrier,
    /// A document's clock is stored with it and never goes down.
    SteadyClock,
    /// A peer discards markers only once it holds the cut of the checkpoint that called them stable.
    HoldBeforePurge,
    /// An edit dies with the one before it in its stream and document, or with an item that it names.
    DependentsDie,
    /// On any link the ledger goes before edits, and dead edits are withdrawn before anything is sent.
    LedgerFirst,
    /// A claim kills every older version of the edits that it names, however late it is read.
    ClaimsRemembered,
    /// The reader of a parcel drops the edits that have been claimed since it was written.
    MissedClaims,
    /// A vote counts towards a cut only if the voter had read the newest claim and the newest advance of stable.
    FreshVotes,
    /// A claim never reaches into a cut, and is acted on only while it is the newest on its edits.
    FreshClaim,
    /// A revoked key's edits that no cut holds are dead at once, whatever their basis.
    RevokedEditsDie,
    /// A removed peer goes on by the stable checkpoint that it knew as a member, so it discards no later markers.
    DeferPurge,
    /// Removed peers that sync go by the newest stable checkpoint that either knew.
    CrewAgrees,
    /// After a start, a voter votes only once the others have confirmed that its disk is not old.
    VoterConfirms,
    /// A row counts only if its member has signed it.
    SignedRows,
    /// A voter takes terms, entries and polls only from other voters.
    OnlyVotersSpeak,
    /// A peer takes a state of the ledger only if two members have signed it, or one that may decide alone.
    TwoSignatures,
    /// A voter signs for an entry only if what the leader says in it is borne out.
    Evidence,
    /// A neighbour is told that it holds a checkpoint only by a peer that holds all of its folders.
    HoldsWithinFolders,
    /// A peer sends nothing of a folder that it does not hold, not even that a document there is empty.
    ServeOnlyHeld,
    /// The documents of a folder that is joined come as whole bases, whatever ids the peer says that it has.
    JoinByBase,
    /// A folder's documents are listed as of the joiner's checkpoint, or a later one.
    JoinNoOlder,
    /// A document of a folder that is joined is neither read nor edited before its base has come.
    EditNeedsBase,
    /// A change of folders starts every link afresh.
    Resubscribe,
    /// A folder is dropped only once the voters hold all that this site has written in it.
    LeaveWhenCut,
    /// Nor is it dropped while any change to it is stranded.
    LeaveUnstranded,
    /// Nor before a confirmed peer that holds every folder has said, just now, that it has as much.
    LeaveOnWord,
    /// Dropping a folder takes the ids of its journals out of those that the peer says it has.
    ForgetIds,
    /// An emptying takes only the characters that a person has thrown away, and no others that read the same.
    EmptyOnlyWhatWasSeen,
    /// A peer that an emptying did not wait for gets back its text of a document that it has worked on.
    HandBackEmptied,
    /// A peer that still has some written-off text puts it back.
    PutBack,
    /// Of several such peers, only the first to claim it does.
    PutBackOnce,
    /// Text that a write-off may have kept, and somebody may have deleted since, is not put back.
    PutBackOnProof,
    /// Segments are not deleted as unlisted while a list of them cannot be read, unless their text has been handed back.
    KeepUnlisted,
    /// A log is emptied only once the blobs that have its changes have read back.
    ReadBackBeforeEmptying,
    /// A start takes the changes that damage has hit from the older log, and from layers that have lost their index.
    SalvageLeftovers,
    /// A voter holds every folder.
    VotersHoldAll,
    /// A commit counts as durable only once it is synced to disk.
    SyncFirst,
    /// No packet leaves while a write is not durable, unless that only journals another peer's change.
    PromiseBeforePacket,
    /// A client hears nothing before all earlier writes are durable, others' changes included.
    SyncBeforeShowing,
    /// A neighbour hears that this peer holds its edits only once those are durable.
    SyncBeforeReach,
    /// A message of the council, such as a vote, waits until all that this peer holds is durable.
    SyncBeforeCouncil,
}

impl Rule {
    /// Always true: this build has no switch.
    #[cfg(not(feature = "sabotage"))]
    #[inline(always)]
    pub const fn holds(self) -> bool {
        true
    }

    /// Always true, unless a test has dropped this rule.
    #[cfg(feature = "sabotage")]
    #[inline]
    pub fn holds(self) -> bool {
        DROPPED.get() != Some(self)
    }

    /// Runs `test` with this rule dropped on the current thread.
    #[cfg(feature = "sabotage")]
    pub fn dropped<T>(self, test: impl FnOnce() -> T) -> T {
        struct Restore(Option<Rule>);
        impl Drop for Restore {
            fn drop(&mut self) {
                DROPPED.set(self.0);
            }
        }
        let _restore = Restore(DROPPED.replace(Some(self)));
        test()
    }
}

#[cfg(feature = "sabotage")]
thread_local!(static DROPPED: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) });
