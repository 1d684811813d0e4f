//! The order of the leaves: a B-tree that sums them up, so that a position or a low key is found in logarithmic time.
//!
//! Nothing is ever taken out. A purge leaves emptied leaves where they are, and builds a new tree when they add up.

use super::run::Run;
use crate::utf8;

const FANOUT: usize = 16;
const NO_PARENT: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Visible characters.
    pub live: u32,
    /// Those among them that take two UTF-16 units.
    pub astral: u32,
    /// The lowest key of any character, deleted or not.
    pub lowest: u64,
}

impl Summary {
    pub const EMPTY: Summary = Summary { live: 0, astral: 0, lowest: u64::MAX };

    pub fn of(runs: &[Run], text: &str) -> Summary {
        let live = runs.iter().map(Run::live).sum();
        Summary {
            live: live as u32,
            astral: if text.len() == live { 0 } else { utf8::count_astral(text) as u32 },
            lowest: runs.iter().map(|run| run.key).min().unwrap_or(Summary::EMPTY.lowest),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lowest == Summary::EMPTY.lowest
    }

    /// Wraps, so that a count can be lowered by adding its negation.
    #[inline]
    fn plus(self, other: &Summary) -> Summary {
        Summary {
            live: self.live.wrapping_add(other.live),
            astral: self.astral.wrapping_add(other.astral),
            lowest: self.lowest.min(other.lowest),
        }
    }
}

/// Where a leaf or a node hangs.
#[derive(Clone, Copy)]
struct Home {
    node: u32,
    index: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Children {
    Leaves,
    Nodes,
}

#[derive(Clone)]
struct Node {
    home: Home,
    len: u8,
    holds: Children,
    children: [u32; FANOUT],
    summaries: [Summary; FANOUT],
}

impl Node {
    fn sum(&self, children: usize) -> Summary {
        self.summaries[..children].iter().fold(Summary::EMPTY, Summary::plus)
    }
}

/// Leaves are numbered in the order in which they were added. Leaf 0 is always the first.
#[derive(Clone)]
pub struct Tree {
    nodes: Vec<Node>,
    homes: Vec<Home>,
    root: usize,
    total: Summary,
}

impl Tree {
    /// A tree over at least one leaf, given from left to right with their numbers.
    pub fn new(mut level: Vec<(u32, Summary)>) -> Tree {
        let homes = vec![Home { node: NO_PARENT, index: 0 }; level.len()];
        let nodes = Vec::with_capacity(level.len().div_ceil(FANOUT - 1));
        let mut tree = Tree { nodes, homes, root: 0, total: Summary::EMPTY };
        loop {
            let holds = if tree.nodes.is_empty() { Children::Leaves } else { Children::Nodes };
            let add = |row: &[(u32, Summary)]| {
                tree.root = tree.add_node(holds);
                tree.fill(tree.root, row);
                (tree.root as u32, tree.nodes[tree.root].sum(row.len()))
            };
            level = level.chunks(FANOUT).map(add).collect();
            if let [(_, total)] = level[..] {
                return Tree { total, ..tree };
            }
        }
    }

    #[inline]
    pub fn total(&self) -> Summary {
        self.total
    }

    #[inline]
    pub fn summary(&self, leaf: usize) -> Summary {
        let home = self.homes[leaf];
        self.nodes[home.node as usize].summaries[home.index as usize]
    }

    #[inline]
    pub fn add(&mut self, leaf: usize, change: Summary) {
        let mut home = self.homes[leaf];
        while let Some(node) = self.nodes.get_mut(home.node as usize) {
            let summary = &mut node.summaries[home.index as usize];
            *summary = summary.plus(&change);
            home = node.home;
        }
        self.total = self.total.plus(&change);
    }

    pub fn set(&mut self, leaf: usize, mut summary: Summary) {
        let mut home = self.homes[leaf];
        while let Some(node) = self.nodes.get_mut(home.node as usize) {
            if std::mem::replace(&mut node.summaries[home.index as usize], summary) == summary {
                return;
            }
            (summary, home) = (node.sum(node.len.into()), node.home);
        }
        self.total = summary;
    }

    /// Adds the next leaf, right of `leaf`.
    pub fn insert_after(&mut self, leaf: usize, summary: Summary) {
        let new = self.homes.len();
        self.homes.push(self.homes[leaf]);
        self.insert_child(self.homes[leaf], new as u32, Summary::EMPTY);
        self.add(new, summary);
    }

    /// The leaf in which the running `weight` passes `target`, or else the last, and the sum of those before it.
    #[inline]
    pub fn descend(&self, mut target: usize, weight: impl Fn(&Summary) -> usize) -> (usize, Summary) {
        let (mut node, mut before) = (&self.nodes[self.root], Summary::EMPTY);
        loop {
            let mut index = 0;
            while index + 1 < node.len.into() && weight(&node.summaries[index]) <= target {
                target -= weight(&node.summaries[index]);
                before = before.plus(&node.summaries[index]);
                index += 1;
            }
            if node.holds == Children::Leaves {
                return (node.children[index] as usize, before);
            }
            node = &self.nodes[node.children[index] as usize];
        }
    }

    /// How many visible characters come before `leaf`.
    pub fn start(&self, leaf: usize) -> usize {
        let (mut home, mut start) = (self.homes[leaf], 0);
        while let Some(node) = self.nodes.get(home.node as usize) {
            start += node.sum(home.index as usize).live as usize;
            home = node.home;
        }
        start
    }

    /// The first leaf right of `leaf` that is `wanted`, which must hold for a sum just when it holds for some part.
    pub fn next(&self, leaf: usize, wanted: impl Fn(&Summary) -> bool) -> Option<usize> {
        let home = self.homes[leaf];
        let (mut node, mut from) = (&self.nodes[home.node as usize], home.index as usize + 1);
        loop {
            (node, from) = match (from..node.len.into()).find(|&index| wanted(&node.summaries[index])) {
                Some(index) if node.holds == Children::Leaves => return Some(node.children[index] as usize),
                Some(index) => (&self.nodes[node.children[index] as usize], 0),
                None => (self.nodes.get(node.home.node as usize)?, node.home.index as usize + 1),
            };
        }
    }

    /// Gives back spare room, and fills up the nodes if splits have left many half empty.
    pub fn shrink(&mut self) {
        if self.nodes.len() > 3 + self.homes.len() / (FANOUT * 3 / 4) {
            *self = Tree::new(self.leaves().map(|leaf| (leaf as u32, self.summary(leaf))).collect());
        }
        self.nodes.shrink_to_fit();
        self.homes.shrink_to_fit();
    }

    /// Every leaf, from left to right.
    pub fn leaves(&self) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(0), |&leaf| self.next(leaf, |_| true))
    }

    pub fn heap_bytes(&self) -> usize {
        self.nodes.capacity() * size_of::<Node>() + self.homes.capacity() * size_of::<Home>()
    }

    pub fn check_invariants(&self) {
        for (number, node) in self.nodes.iter().enumerate() {
            let above = self.nodes.get(node.home.node as usize);
            assert_eq!(above.is_none(), number == self.root);
            let recorded = above.map_or(self.total, |parent| parent.summaries[node.home.index as usize]);
            assert_eq!(recorded, node.sum(node.len.into()));
        }
    }

    fn add_node(&mut self, holds: Children) -> usize {
        let (home, summaries) = (Home { node: NO_PARENT, index: 0 }, [Summary::EMPTY; FANOUT]);
        self.nodes.push(Node { home, len: 0, holds, children: [0; FANOUT], summaries });
        self.nodes.len() - 1
    }

    /// Hangs `child` right of `after`. The sums above must count it already.
    fn insert_child(&mut self, after: Home, child: u32, summary: Summary) {
        let (number, index) = (after.node as usize, after.index as usize + 1);
        let node = &self.nodes[number];
        let mut row: smallvec::SmallVec<[_; FANOUT + 1]> =
            node.children.into_iter().zip(node.summaries).take(node.len.into()).collect();
        row.insert(index, (child, summary));
        let kept = if row.len() > FANOUT { row.len() / 2 } else { row.len() };
        self.fill(number, &row[..kept]);
        if kept == row.len() {
            return;
        }
        let sibling = self.add_node(self.nodes[number].holds);
        self.fill(sibling, &row[kept..]);
        if number == self.root {
            self.root = self.add_node(Children::Nodes);
            self.fill(self.root, &[(number as u32, Summary::EMPTY)]);
        }
        let home = self.nodes[number].home;
        self.nodes[home.node as usize].summaries[home.index as usize] = self.nodes[number].sum(kept);
        self.insert_child(home, sibling as u32, self.nodes[sibling].sum(row.len() - kept));
    }

    fn fill(&mut self, node: usize, row: &[(u32, Summary)]) {
        self.nodes[node].len = row.len() as u8;
        for (index, &(child, summary)) in row.iter().enumerate() {
            let (home, parent) = (Home { node: node as u32, index: index as u32 }, &mut self.nodes[node]);
            (parent.children[index], parent.summaries[index]) = (child, summary);
            if parent.holds == Children::Leaves {
                self.homes[child as usize] = home;
            } else {
                self.nodes[child as usize].home = home;
            }
        }
    }
}
