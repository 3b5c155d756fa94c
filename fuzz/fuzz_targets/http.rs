//! A running node answers any request without an internal error.
//!
//! An input is a method and a path, then on further lines any headers, an empty line, and the body. In it, `$DATA`
//! stands for the running slot's value.
#![no_main]

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use sealcast_fuzz::live::{NODE, SLOT};
use sealcast_fuzz::split;
use types::Slot;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (head, body) = split(input, b"\n\n").unwrap_or((input.trim_ascii_end(), b""));
    let data = serde_json::to_vec(&NODE.handle.chain().feed().values(Slot(SLOT))[0]).unwrap();
    let body = split(body, b"$DATA").map_or(body.to_vec(), |(before, after)| [before, &data, after].concat());
    let mut lines = head.split(|byte| *byte == b'\n');
    let mut request = [lines.next().unwrap_or_default(), b" HTTP/1.1\r\n"].concat();
    write!(request, "host: 127.0.0.1\r\nconnection: close\r\ncontent-length: {}\r\n", body.len()).unwrap();
    lines.for_each(|header| request.extend([header, b"\r\n"].concat()));

    let mut socket = TcpStream::connect(NODE.api).unwrap();
    // A request may rightly be left waiting: for the rest of its body, or for the chain to know its value.
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let mut status = [0; 12];
    if socket.write_all(&[&request, &b"\r\n"[..], &body].concat()).is_ok()
        && socket.read_exact(&mut status).is_ok()
    {
        assert_ne!(&status[9..], b"500");
    }
});
