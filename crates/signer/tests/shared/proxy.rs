//! An HTTP proxy that keeps its clients' connections open, whatever becomes of the member behind it.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;

pub(crate) struct Proxy {
    pub url: String,
    pub shared: Arc<Shared>,
}

#[derive(Default)]
pub(crate) struct Shared {
    /// Where requests go. They wait while it is locked.
    pub member: RwLock<String>,
    /// The bytes of the longest request or reply so far.
    pub longest: AtomicUsize,
}

impl Proxy {
    pub(crate) fn to(member: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let shared = Arc::new(Shared { member: RwLock::new(member.into()), ..Shared::default() });
        let own = shared.clone();
        std::thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let own = own.clone();
                std::thread::spawn(move || own.serve(&client));
            }
        });
        Proxy { url, shared }
    }
}

impl Shared {
    fn serve(&self, mut client: &TcpStream) -> io::Result<()> {
        let mut requests = BufReader::new(client);
        client.set_nodelay(true)?;
        loop {
            let head: Vec<String> =
                (&mut requests).lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
            let length = head.iter().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
            let mut body = vec![0; length.ok_or(io::ErrorKind::UnexpectedEof)?];
            requests.read_exact(&mut body)?;
            // In HTTP/1.0 a reply ends with its connection.
            let head = format!("{}\r\n\r\n", head.join("\r\n").replace("HTTP/1.1", "HTTP/1.0"));
            let mut reply = String::new();
            {
                let url = self.member.read();
                let mut member = TcpStream::connect(url.trim_start_matches("http://"))?;
                member.write_all(&[head.as_bytes(), &body].concat())?;
                member.read_to_string(&mut reply)?;
            }
            let (head, content) = reply.split_once("\r\n\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
            self.longest.fetch_max(body.len().max(content.len()), Relaxed);
            let (status, length) = (&head[9..12], content.len());
            client.write_all(
                format!("HTTP/1.1 {status} -\r\ncontent-length: {length}\r\n\r\n{content}").as_bytes(),
            )?;
        }
    }
}
