//! A UDP socket that moves many datagrams with each system call, and never blocks.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;

use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg};
use socket2::{Domain, SockRef, Type};

use crate::{Batch, MAX_DATAGRAM, Sieve};

/// The kernel charges about 2 kB for a datagram, so this holds a few slots' worth. `net.core.rmem_max` and
/// `wmem_max` may allow less.
const BUFFER_BYTES: usize = 4 << 20;
/// Most reads find a few datagrams, and each place in a read must be set up whether it is used or not.
pub(super) const READ_AT_ONCE: usize = 8;
const SEND_AT_ONCE: usize = 256;
/// A byte more than any packet, so that a longer datagram is not cut down to a valid length.
const SLOT_BYTES: usize = MAX_DATAGRAM + 1;

/// A socket's sending end, which other threads may share. It also stands for the socket in a runtime's poll.
#[derive(Clone, Debug)]
pub struct Outlet {
    socket: Arc<UdpSocket>,
    local: SocketAddr,
}

pub(super) struct Udp {
    pub(super) outlet: Outlet,
    pub(super) sieve: Sieve,
    slots: Box<[[u8; SLOT_BYTES]; READ_AT_ONCE]>,
}

impl Udp {
    pub(super) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        let socket = UdpSocket::from(socket);
        let outlet = Outlet { local: socket.local_addr()?, socket: Arc::new(socket) };
        Ok(Self { outlet, sieve: Sieve::default(), slots: Box::new([[0; SLOT_BYTES]; READ_AT_ONCE]) })
    }

    pub(super) fn local(&self) -> SocketAddr {
        self.outlet.local
    }

    pub(super) fn receive_buffer(&self) -> io::Result<usize> {
        SockRef::from(&self.outlet).recv_buffer_size()
    }

    /// Appends some of what has arrived, and says whether more may be waiting.
    pub(super) fn receive(&mut self, datagrams: &mut Batch<SocketAddr>) -> io::Result<bool> {
        let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(READ_AT_ONCE, None);
        let mut slices = self.slots.each_mut().map(|slot| [IoSliceMut::new(slot)]);
        let messages =
            match recvmmsg(self.outlet.as_raw_fd(), &mut headers, &mut slices, MsgFlags::empty(), None) {
                Ok(messages) => messages,
                Err(Errno::EAGAIN | Errno::EINTR) => return Ok(false),
                Err(error) => return Err(error.into()),
            };
        let mut count = 0;
        for message in messages {
            count += 1;
            if let Some(from) = message.address.as_ref().and_then(canonical) {
                datagrams.push(from, message.iovs().next().unwrap_or_default());
            }
        }
        Ok(count == READ_AT_ONCE)
    }
}

impl Outlet {
    /// Returns how many the system refused. Those are lost like any others, and hold up none behind them.
    pub fn send(&self, datagrams: &Batch<SocketAddr>) -> u64 {
        let (addresses, slices): (Vec<_>, Vec<_>) =
            datagrams.iter().map(|(to, bytes)| (Some(self.native(to)), [IoSlice::new(bytes)])).unzip();
        let (mut next, mut refused) = (0, 0);
        while next < slices.len() {
            let range = next..slices.len().min(next + SEND_AT_ONCE);
            let mut headers = MultiHeaders::preallocate(range.len(), None);
            let (slices, addresses) = (&slices[range.clone()], &addresses[range]);
            match sendmmsg(self.socket.as_raw_fd(), &mut headers, slices, addresses, [], MsgFlags::empty()) {
                Ok(sent) => next += sent.count(),
                Err(Errno::EINTR) => {}
                Err(_) => (next, refused) = (next + 1, refused + 1),
            }
        }
        refused
    }

    fn native(&self, address: SocketAddr) -> SockaddrStorage {
        match address.ip() {
            IpAddr::V4(ip) if self.local.is_ipv6() => {
                SocketAddr::from((ip.to_ipv6_mapped(), address.port())).into()
            }
            _ => address.into(),
        }
    }
}

impl PartialEq for Outlet {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.socket, &other.socket)
    }
}

impl AsRawFd for Outlet {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl AsFd for Outlet {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// An IPv4 address as itself, though an IPv6 socket received from it.
fn canonical(address: &SockaddrStorage) -> Option<SocketAddr> {
    let v4 = address.as_sockaddr_in().map(|&address| SocketAddr::from(address));
    let mut address = v4.or_else(|| address.as_sockaddr_in6().map(|&address| address.into()))?;
    address.set_ip(address.ip().to_canonical());
    Some(address)
}
