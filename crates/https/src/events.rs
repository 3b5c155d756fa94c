//! Reads a stream of server-sent events, in every form that the standard allows and in bounded memory.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, anyhow, ensure};
use eventsource_stream::{Event, EventStream};
use futures::{Stream, StreamExt, TryStreamExt, future, stream};

/// The events in a reply's `body`. It fails once over `longest` bytes have come with no event.
pub fn events<B: AsRef<[u8]>>(
    body: impl Stream<Item = Result<B>>,
    longest: usize,
) -> impl Stream<Item = Result<Event>> {
    let since_event = Arc::new(AtomicUsize::new(0));
    let (count, mut decoder) = (since_event.clone(), encoding_rs::UTF_8.new_decoder_with_bom_removal());
    let text = body.map(move |chunk| {
        let chunk = chunk?;
        let bytes = chunk.as_ref();
        ensure!(count.fetch_add(bytes.len(), Relaxed) <= longest, "an event has over {longest} bytes");
        let mut text = String::with_capacity(decoder.max_utf8_buffer_length(bytes.len()).unwrap_or(0));
        let _ = decoder.decode_to_string(bytes, &mut text, false);
        Ok(text)
    });
    // The parser panics if the first character that it sees is a byte order mark, and a second may follow the first.
    let text = stream::once(future::ok("\n".to_owned())).chain(text);
    EventStream::new(text)
        .inspect_ok(move |_| since_event.store(0, Relaxed))
        .map_err(|error| anyhow!("its event stream broke: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The data of each event, when the body comes in pieces of `size`.
    fn read(body: &[u8], size: usize) -> Result<Vec<String>> {
        let events = events(stream::iter(body.chunks(size).map(Ok)), 100);
        futures::executor::block_on(events.map_ok(|event| event.data).try_collect())
    }

    #[test]
    fn a_mark_or_a_bad_byte_loses_no_event_however_the_stream_is_cut() {
        let openings: [&[u8]; 4] = [b"", b"\xef\xbb\xbf", b"\xef\xbb\xbf\xef\xbb\xbf\n", b": \xff\n"];
        for opening in openings {
            let body = [opening, "data: é\r\n\r\ndata: 2\n\n".as_bytes()].concat();
            (1..=body.len()).for_each(|size| assert_eq!(read(&body, size).unwrap(), ["é", "2"]));
        }
    }

    #[test]
    fn an_event_without_end_is_given_up_and_many_short_ones_are_not() {
        assert!(read(&[b'x'; 999], 10).unwrap_err().to_string().contains("over 100 bytes"));
        assert_eq!(read(&b"data: 1\n\n".repeat(99), 10).unwrap().len(), 99);
    }
}
