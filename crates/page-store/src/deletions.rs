//! Range deletions, indexed by key in interval trees.

use std::cmp::{Reverse, max_by_key};

use branchline_types::{Key, Lsn};
use serde::{Deserialize, Serialize};

use crate::key_range::KeyRange;

/// Hides the changes before `lsn` of the keys in `first..=last`. Changes at `lsn` itself stay visible.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RangeDeletion {
    pub first: Key,
    pub last: Key,
    pub lsn: Lsn,
}

impl RangeDeletion {
    pub fn get_keys(&self) -> KeyRange {
        KeyRange { first: self.first, last: self.last }
    }
}

/// A node of an interval tree. Its fields are indexes into `DeletionSet::deletions`.
#[derive(Clone, Copy)]
struct TreeNode {
    deletion_index: u32,
    /// The deletions in the node's subtree with the greatest `last`, and with the greatest `lsn`.
    max_key_index: u32,
    max_lsn_index: u32,
}

/// Its size is linear in the number of deletions, however they overlap.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<RangeDeletion>", into = "Vec<RangeDeletion>")]
pub(crate) struct DeletionSet {
    deletions: Vec<RangeDeletion>,
    /// Each tree is sorted by first key, and the root of each subtree is its middle node. An insertion rebuilds the
    /// smallest trees as one, so the sizes at least double from the last tree to the first.
    trees: Vec<Vec<TreeNode>>,
}

impl DeletionSet {
    pub fn insert_deletion(&mut self, deletion: RangeDeletion) {
        if deletion.first > deletion.last {
            return;
        }
        self.deletions.push(deletion);
        let mut node_count = 1;
        while let Some(tree) = self.trees.pop_if(|tree| tree.len() < 2 * node_count) {
            node_count += tree.len();
        }
        self.add_tree(node_count);
    }

    fn get_deletion(&self, index: u32) -> &RangeDeletion {
        &self.deletions[index as usize]
    }

    /// Indexes the last `node_count` deletions.
    fn add_tree(&mut self, node_count: usize) {
        let indexes = (self.deletions.len() - node_count) as u32..self.deletions.len() as u32;
        let build_node = |index| TreeNode { deletion_index: index, max_key_index: index, max_lsn_index: index };
        let mut tree: Vec<_> = indexes.map(build_node).collect();
        tree.sort_unstable_by_key(|node| self.get_deletion(node.deletion_index));
        self.compute_maxima(&mut tree);
        self.trees.push(tree);
    }

    /// Returns the root.
    fn compute_maxima(&self, tree: &mut [TreeNode]) -> Option<TreeNode> {
        let (left, rest) = tree.split_at_mut(tree.len() / 2);
        let (root, right) = rest.split_first_mut()?;
        for child in [self.compute_maxima(left), self.compute_maxima(right)].into_iter().flatten() {
            root.max_key_index =
                max_by_key(root.max_key_index, child.max_key_index, |&index| self.get_deletion(index).last);
            root.max_lsn_index =
                max_by_key(root.max_lsn_index, child.max_lsn_index, |&index| self.get_deletion(index).lsn);
        }
        Some(*root)
    }

    /// Calls `visit` with the LSN of each deletion that overlaps `keys`, unless that is below `min_lsn`. `visit` returns
    /// the next `min_lsn`, and `None` ends the search.
    fn search_tree(
        &self,
        tree: &[TreeNode],
        keys: KeyRange,
        min_lsn: Lsn,
        visit: &mut impl FnMut(Lsn) -> Option<Lsn>,
    ) -> Option<Lsn> {
        let (left, rest) = tree.split_at(tree.len() / 2);
        let Some((root, right)) = rest.split_first() else { return Some(min_lsn) };
        if self.get_deletion(root.max_key_index).last < keys.first
            || self.get_deletion(root.max_lsn_index).lsn < min_lsn
        {
            return Some(min_lsn);
        }
        let deletion = self.get_deletion(root.deletion_index);
        if deletion.first > keys.last {
            return self.search_tree(left, keys, min_lsn, visit);
        }
        let min_lsn =
            if deletion.last >= keys.first && deletion.lsn >= min_lsn { visit(deletion.lsn)? } else { min_lsn };
        let min_lsn = self.search_tree(right, keys, min_lsn, visit)?;
        self.search_tree(left, keys, min_lsn, visit)
    }

    /// Like `search_tree`, for all trees. Returns true if `visit` ended the search.
    fn search_trees(&self, first: Key, last: Key, mut visit: impl FnMut(Lsn) -> Option<Lsn>) -> bool {
        let search_tree =
            |min_lsn, tree: &Vec<_>| self.search_tree(tree, KeyRange { first, last }, min_lsn, &mut visit);
        self.trees.iter().rev().try_fold(Lsn::ZERO, search_tree).is_none()
    }

    /// Returns the LSNs at which `key` is deleted, in descending order.
    pub fn list_deletion_lsns(&self, key: &Key) -> Vec<Lsn> {
        let mut lsns = Vec::new();
        self.search_trees(*key, *key, |lsn| {
            lsns.push(lsn);
            Some(Lsn::ZERO)
        });
        lsns.sort_unstable_by_key(|&lsn| Reverse(lsn));
        lsns
    }

    pub fn find_last_deletion(&self, key: &Key, max_lsn: Lsn) -> Option<Lsn> {
        let mut last_lsn = None;
        self.search_trees(*key, *key, |lsn| {
            last_lsn = last_lsn.max(Some(lsn).filter(|&lsn| lsn <= max_lsn));
            Some(last_lsn.unwrap_or(Lsn::ZERO))
        });
        last_lsn
    }

    pub fn has_deletion_between(&self, first: Key, last: Key) -> bool {
        self.search_trees(first, last, |_| None)
    }

    pub fn get_deletions(&self) -> &[RangeDeletion] {
        &self.deletions
    }
}

impl FromIterator<RangeDeletion> for DeletionSet {
    fn from_iter<I: IntoIterator<Item = RangeDeletion>>(deletions: I) -> Self {
        let mut set = Self::default();
        set.deletions.extend(deletions.into_iter().filter(|deletion| deletion.first <= deletion.last));
        set.deletions.shrink_to_fit();
        if !set.deletions.is_empty() {
            set.add_tree(set.deletions.len());
        }
        set
    }
}

impl From<Vec<RangeDeletion>> for DeletionSet {
    fn from(deletions: Vec<RangeDeletion>) -> Self {
        deletions.into_iter().collect()
    }
}

impl From<DeletionSet> for Vec<RangeDeletion> {
    fn from(set: DeletionSet) -> Self {
        set.deletions
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn searches_match_a_scan_and_each_deletion_has_one_node() {
        for seed in 0..50 {
            let mut random = SmallRng::seed_from_u64(seed);
            let build_key = |block| Key { block, ..KeyRange::ALL.first };
            let mut set = DeletionSet::default();
            for count in 1..200 {
                let [block, other_block] = [(); 2].map(|()| random.random_range(0..300));
                let [lsn, max_lsn] = [(); 2].map(|()| Lsn(random.random_range(0..100)));
                let last = build_key(block + random.random_range(0..=seed as u32 * 4));
                set.insert_deletion(RangeDeletion { first: build_key(block), last, lsn });
                if count == 77 {
                    set = set.get_deletions().to_vec().into();
                }
                assert_eq!(set.trees.iter().map(Vec::len).sum::<usize>(), count);
                assert!(set.trees.len() <= count.ilog2() as usize + 1);
                let keys = KeyRange { first: build_key(other_block), last: build_key(other_block + 3) };
                let deletions = set.get_deletions().iter();
                let covering = deletions.clone().filter(|deletion| deletion.get_keys().contains_key(&keys.first));
                let mut lsns: Vec<_> = covering.map(|deletion| deletion.lsn).collect();
                lsns.sort_unstable_by_key(|&lsn| Reverse(lsn));
                assert_eq!(set.list_deletion_lsns(&keys.first), lsns);
                assert_eq!(set.find_last_deletion(&keys.first, max_lsn), lsns.into_iter().find(|&lsn| lsn <= max_lsn));
                let has_overlap = deletions.clone().any(|deletion| deletion.get_keys().overlaps_range(keys));
                assert_eq!(set.has_deletion_between(keys.first, keys.last), has_overlap);
            }
        }
    }
}
