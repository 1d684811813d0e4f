//! The numbers of commits. One that has a slot takes the next round number, and the padded ones after it count on from
//! there. So the tally's number alone says whether a log has lost padded commits from its end, which no slot would show.

/// Folders of format 9 and earlier counted one by one. It is so large that none of their logs ends at a round number.
const ROUND: u64 = 1 << 24;
/// After so many padded commits in a row, the next has a slot.
const MOST_PADDED: u64 = 15;

/// What marks one commit's pages.
#[derive(Clone, Copy, Default)]
pub struct Stamp {
    pub commit: u64,
    pub storage_id: u64,
}

impl Stamp {
    /// For a commit that has a slot.
    pub fn next(&mut self) -> Stamp {
        self.commit = (self.commit / ROUND + 1).saturating_mul(ROUND);
        *self
    }

    /// For a padded commit after the one numbered `last` in its log. None if that is not allowed now.
    pub fn next_padded(&mut self, last: u64) -> Option<Stamp> {
        let next = self.commit.checked_add(1).filter(|&next| last == self.commit && is_padded_after(last, next))?;
        self.commit = next;
        Some(*self)
    }
}

/// Whether `later` is a padded commit to the same log as `commit`, with no slot written between the two.
pub fn is_padded_after(commit: u64, later: u64) -> bool {
    commit >= ROUND && later > commit && later / ROUND == commit / ROUND && later % ROUND <= MOST_PADDED
}
