//! Replies with an entry for each item of a long list. They can be many times the size of what they are made from, so
//! they are made as they are read.

use std::convert::Infallible;
use std::io::{self, Write};

use axum::Extension;
use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures::stream;
use https::Holds;
use serde::Serialize;

pub(super) const JSON: &str = "application/json";
/// A reply of up to this size is made at once.
const WHOLE: usize = 128 << 10;
/// Making this much takes about a tenth of a millisecond.
const PIECE: usize = 32 << 10;

/// A JSON object whose last member is a list.
pub(super) struct Listing<T, F> {
    /// Up to the list's bracket.
    head: Vec<u8>,
    items: Vec<T>,
    /// What the items hold on the heap.
    heap: usize,
    entry: F,
}

impl<T, E, F> Listing<T, F>
where
    T: Send + 'static,
    E: Serialize,
    F: Fn(&T) -> E + Send + 'static,
{
    /// The `envelope` is written with an empty list as its last member.
    pub(super) fn new(envelope: impl Serialize, mut items: Vec<T>, entry: F) -> Self {
        let mut head = serde_json::to_vec(&envelope).expect("our types always serialise");
        assert!(head.ends_with(b"[]}"), "an envelope ends in an empty list");
        head.truncate(head.len() - 2);
        items.shrink_to_fit();
        Self { head, items, heap: 0, entry }
    }

    pub(super) fn with_heap(self, heap: usize) -> Self {
        Self { heap, ..self }
    }

    /// With its length. Finding that takes as long as making it, so this is slow work.
    pub(super) fn measured(self) -> Response {
        self.respond(true)
    }

    /// With no length, if it is long.
    pub(super) fn unmeasured(self) -> Response {
        self.respond(false)
    }

    fn respond(self, is_measured: bool) -> Response {
        let (start, mut next) = self.piece(0, WHOLE);
        if next > self.items.len() {
            return ([(CONTENT_TYPE, JSON)], start).into_response();
        }
        let mut count = Count(start.len());
        drop(start);
        let length = is_measured.then(|| {
            (next..=self.items.len()).for_each(|part| self.write(part, &mut count));
            count.0
        });
        let holds = Holds { bytes: size_of_val(&*self.items) + self.heap + 2 * PIECE, length };
        next = 0;
        let pieces = std::iter::from_fn(move || {
            let piece;
            (piece, next) = self.piece(next, PIECE);
            (!piece.is_empty()).then_some(Ok::<_, Infallible>(piece))
        });
        let headers = ([(CONTENT_TYPE, JSON)], length.map(|it| [(CONTENT_LENGTH, it)]));
        (headers, Extension(holds), Body::from_stream(stream::iter(pieces))).into_response()
    }

    /// The parts from `next` on that make about `size` bytes, and the number of the one after them.
    fn piece(&self, mut next: usize, size: usize) -> (Vec<u8>, usize) {
        let mut piece = Vec::new();
        while piece.len() < size && next <= self.items.len() {
            self.write(next, &mut piece);
            next += 1;
        }
        piece.shrink_to_fit();
        (piece, next)
    }

    /// Each item is a part, and the end is one more.
    fn write(&self, part: usize, out: &mut impl Write) {
        let lead: &[u8] = match part {
            0 => &self.head,
            _ if part < self.items.len() => b",",
            _ => b"",
        };
        let written = out.write_all(lead).and_then(|()| match self.items.get(part) {
            Some(item) => Ok(serde_json::to_writer(out, &(self.entry)(item))?),
            None => out.write_all(b"]}"),
        });
        written.expect("our types always serialise");
    }
}

struct Count(usize);

impl Write for Count {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::format::Data;

    #[tokio::test]
    async fn a_list_of_any_length_is_the_json_that_it_would_be_at_once() {
        for count in [0, 1, 2, 20_000, 100_000] {
            let listing = Listing::new(Data { data: [(); 0] }, Vec::from_iter(0..count), u32::to_string);
            let (parts, body) = listing.measured().into_parts();
            let data = Vec::from_iter((0..count).map(|it| it.to_string()));
            let expected = serde_json::to_vec(&Data { data }).unwrap();
            assert_eq!(axum::body::to_bytes(body, usize::MAX).await.unwrap(), expected);
            let length = parts.extensions.get::<Holds>().and_then(|it| it.length);
            assert_eq!(length, Some(expected.len()).filter(|it| *it > WHOLE));
        }
    }
}
