//! The aggregates and subscriptions that a beacon node has missed while it was not usable.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::client::Post;

/// An epoch's aggregates for all of Ethereum's committees take 2.5 MB. Beyond either bound, the oldest are dropped.
const MAX_BYTES: usize = 8 << 20;
const MAX_POSTS: usize = 2048;

pub(crate) struct Backlog {
    keep_for: Duration,
    posts: VecDeque<(Instant, Post)>,
    bytes: usize,
}

impl Backlog {
    pub(crate) fn new(keep_for: Duration) -> Self {
        Self { keep_for, posts: VecDeque::new(), bytes: 0 }
    }

    pub(crate) fn push(&mut self, post: Post) {
        self.bytes += post.body.len();
        self.posts.push_back((Instant::now(), post));
        while self.bytes > MAX_BYTES || self.posts.len() > MAX_POSTS {
            self.bytes -= self.posts.pop_front().map_or(0, |(_, post)| post.body.len());
        }
    }

    /// Those that are recent enough, the newest first, since blocks are least likely to hold those yet.
    pub(crate) fn take(&mut self) -> Vec<Post> {
        self.bytes = 0;
        let recent = self.posts.drain(..).rev().filter(|(at, _)| at.elapsed() < self.keep_for);
        recent.map(|(_, post)| post).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(keep_for: Duration, sizes: &[usize]) -> Vec<usize> {
        let mut backlog = Backlog::new(keep_for);
        sizes.iter().for_each(|size| {
            backlog.push(Post { path: "", headers: Default::default(), body: vec![0; *size].into() })
        });
        backlog.take().iter().map(|post| post.body.len()).collect()
    }

    #[test]
    fn it_is_bounded_in_age_bytes_and_number() {
        assert_eq!(kept(Duration::ZERO, &[1]), [0; 0]);
        assert_eq!(kept(Duration::MAX, &[2, MAX_BYTES - 2, 1]), [1, MAX_BYTES - 2]);
        assert_eq!(kept(Duration::MAX, &[0; MAX_POSTS + 1]).len(), MAX_POSTS);
    }
}
