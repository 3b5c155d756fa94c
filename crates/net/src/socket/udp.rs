//! A UDP socket that moves many datagrams with each system call, and never blocks.
//!
//! A datagram for a neighbour that is switched off counts against its socket's send buffer for seconds, while the
//! system asks for that neighbour. If the system grants a small buffer, a few such neighbours would stop all sending.
//! So when it is full, *spare* sockets on the same port make up for what was not granted. They receive nothing.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Instant;

use nix::errno::Errno;
use nix::libc::{BPF_RET, in_addr, in_pktinfo, in6_addr, in6_pktinfo, sock_filter, sock_fprog};
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrIn, SockaddrIn6, SockaddrLike,
    recvmmsg, sendmmsg, setsockopt, sockopt,
};
use parking_lot::Mutex;
use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};
use socket2::{Domain, SockRef, Type};

use super::sources::Sources;
use crate::{Batch, MAX_DATAGRAM, Sieve, packet};

/// The kernel charges about 2 kB for a datagram, so this holds a few slots' worth. `net.core.rmem_max` and
/// `wmem_max` may allow less.
const BUFFER_BYTES: usize = 4 << 20;
const MOST_SPARES: usize = 32;
/// Most reads find a few datagrams, and each place in a read must be set up whether it is used or not.
pub(super) const READ_AT_ONCE: usize = 8;
const SEND_AT_ONCE: usize = 256;
/// A byte more than any packet, so that a longer datagram is not cut down to a valid length.
const SLOT_BYTES: usize = MAX_DATAGRAM + 1;
/// Refusals that are kept for the operator.
const MOST_REFUSALS: usize = 16;

/// A socket's sending end, which other threads may share. It also stands for the socket in a runtime's poll.
#[derive(Clone, Debug)]
pub struct Outlet(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    socket: UdpSocket,
    local: SocketAddr,
    /// What is asked for each socket's send buffer, and how many spares make up for what is not granted.
    send_buffer: usize,
    most_spares: usize,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    sources: Sources,
    spares: Vec<UdpSocket>,
    refusals: Vec<(SocketAddr, Errno)>,
}

pub(super) struct Udp {
    pub(super) outlet: Outlet,
    pub(super) sieve: Sieve,
    slots: Box<[[u8; SLOT_BYTES]; READ_AT_ONCE]>,
}

/// A datagram, where it goes, and where it leaves from.
type Parcel<'a> = (Option<IpAddr>, SocketAddr, [IoSlice<'a>; 1]);

impl Udp {
    pub(super) fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::bind_with(address, BUFFER_BYTES)
    }

    fn bind_with(address: SocketAddr, send_buffer: usize) -> io::Result<Self> {
        let socket = unbound(address, send_buffer)?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        match address.ip() {
            ip if !ip.is_unspecified() => {}
            IpAddr::V4(_) => setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?,
            IpAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?,
        }
        socket.bind(&address.into())?;
        // The system reports twice what it has granted.
        let most_spares = (2 * BUFFER_BYTES / socket.send_buffer_size()?).saturating_sub(1).min(MOST_SPARES);
        let socket = UdpSocket::from(socket);
        let local = socket.local_addr()?;
        let outlet =
            Outlet(Arc::new(Shared { socket, local, send_buffer, most_spares, state: Mutex::default() }));
        Ok(Self { outlet, sieve: Sieve::default(), slots: Box::new([[0; SLOT_BYTES]; READ_AT_ONCE]) })
    }

    pub(super) fn local(&self) -> SocketAddr {
        self.outlet.0.local
    }

    pub(super) fn receive_buffer(&self) -> io::Result<usize> {
        SockRef::from(&self.outlet).recv_buffer_size()
    }

    /// Says where the roster has us.
    pub(super) fn set_listed(&self, listed: Option<IpAddr>) {
        self.outlet.0.state.lock().sources.set_listed(listed.filter(|_| self.local().ip().is_unspecified()));
    }

    /// That address, unless the socket is bound to one.
    pub(super) fn listed(&self) -> Option<IpAddr> {
        self.outlet.0.state.lock().sources.listed()
    }

    /// Says whether to leave the roster's address alone.
    pub(super) fn prefer_systems_source(&self, prefers_systems: bool) {
        self.outlet.0.state.lock().sources.prefers_systems = prefers_systems;
    }

    /// Some of the addresses that the system has refused to send to since the last call, and why.
    pub(super) fn take_refusals(&self) -> Vec<(SocketAddr, Errno)> {
        std::mem::take(&mut self.outlet.0.state.lock().refusals)
    }

    /// Appends some of what has arrived, and says whether more may be waiting.
    pub(super) fn receive(&mut self, datagrams: &mut Batch<SocketAddr>) -> io::Result<bool> {
        match self.local() {
            SocketAddr::V4(_) => self.receive_as::<SockaddrIn>(datagrams),
            SocketAddr::V6(_) => self.receive_as::<SockaddrIn6>(datagrams),
        }
    }

    fn receive_as<A>(&mut self, datagrams: &mut Batch<SocketAddr>) -> io::Result<bool>
    where
        A: SockaddrLike + Copy + Into<SocketAddr>,
    {
        let control = self.local().ip().is_unspecified().then(|| nix::cmsg_space!(in6_pktinfo));
        let mut headers = MultiHeaders::<A>::preallocate(READ_AT_ONCE, control);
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
            let Some(mut from): Option<SocketAddr> = message.address.map(Into::into) else { continue };
            // An IPv4 address as itself, though an IPv6 socket received from it.
            from.set_ip(from.ip().to_canonical());
            let datagram = message.iovs().next().unwrap_or_default();
            if packet::is_call(datagram)
                && let Some(local) = message.cmsgs().into_iter().flatten().find_map(called_address)
            {
                self.outlet.0.state.lock().sources.called(Instant::now(), from, local);
            }
            datagrams.push(from, datagram);
        }
        Ok(count == READ_AT_ONCE)
    }
}

impl Outlet {
    /// Returns how many the system refused. Those are lost like any others, and hold up none behind them.
    pub fn send(&self, datagrams: &Batch<SocketAddr>) -> u64 {
        if datagrams.is_empty() {
            return 0;
        }
        let (now, mut state) = (Instant::now(), self.0.state.lock());
        let parcel = |(to, bytes)| (state.sources.choose(now, to), to, [IoSlice::new(bytes)]);
        let mut parcels: Vec<Parcel<'_>> = datagrams.iter().map(parcel).collect();
        // One system call has one source.
        parcels.sort_by_key(|(source, ..)| *source);
        let (mut rest, mut spare, mut refused, mut at_once) = (&mut parcels[..], None, 0, SEND_AT_ONCE);
        while let Some(&(source, to, _)) = rest.first() {
            let socket = spare.map_or(&self.0.socket, |nth: usize| &state.spares[nth]);
            let alike = rest.iter().take(at_once).take_while(|(other, ..)| *other == source).count();
            let sent = self.send_from(socket, source, &rest[..alike]);
            // Many may be refused in a row, and each try sets up all of its datagrams.
            at_once = if sent.is_ok() { SEND_AT_ONCE.min(2 * at_once) } else { 1 };
            let next_spare = spare.map_or(0, |nth| nth + 1);
            let done = match (sent, source) {
                (Ok(sent), _) => sent,
                (Err(Errno::EINTR), _) => 0,
                (Err(why), Some(source))
                    if why != Errno::EAGAIN && self.send_from(socket, None, &rest[..1]).is_ok() =>
                {
                    state.sources.refused(now, source, to);
                    rest.iter_mut().take_while(|it| it.0 == Some(source)).for_each(|it| it.0 = None);
                    1
                }
                (Err(Errno::EAGAIN), _) if self.has_spare(&mut state.spares, next_spare) => {
                    spare = Some(next_spare);
                    0
                }
                (Err(why), _) => {
                    refused += 1;
                    if state.refusals.len() < MOST_REFUSALS && !state.refusals.contains(&(to, why)) {
                        state.refusals.push((to, why));
                    }
                    1
                }
            };
            rest = &mut rest[done..];
        }
        refused
    }

    /// Sends them from this source or not at all.
    pub(super) fn try_from(&self, source: Option<IpAddr>, datagrams: &Batch<SocketAddr>) {
        let parcels = Vec::from_iter(datagrams.iter().map(|(to, bytes)| (source, to, [IoSlice::new(bytes)])));
        _ = self.send_from(&self.0.socket, source, &parcels);
    }

    /// Returns how many were sent, or else why the first was not.
    fn send_from(
        &self,
        socket: &UdpSocket,
        source: Option<IpAddr>,
        parcels: &[Parcel<'_>],
    ) -> nix::Result<usize> {
        let addresses = parcels.iter().map(|(_, to, _)| *to);
        if self.0.local.is_ipv6() {
            let native = |to: SocketAddr| match to {
                SocketAddr::V4(to) => std::net::SocketAddrV6::new(to.ip().to_ipv6_mapped(), to.port(), 0, 0),
                SocketAddr::V6(to) => to,
            };
            let info = source.map(|ip| in6_pktinfo {
                ipi6_addr: in6_addr { s6_addr: mapped(ip).octets() },
                ipi6_ifindex: 0,
            });
            let control =
                info.as_ref().map(|it| (ControlMessage::Ipv6PacketInfo(it), nix::cmsg_space!(in6_pktinfo)));
            return send_all(
                socket,
                parcels,
                addresses.map(|to| Some(SockaddrIn6::from(native(to)))),
                control,
            );
        }
        let native = |to| if let SocketAddr::V4(to) = to { Some(Some(SockaddrIn::from(to))) } else { None };
        let info = source.and_then(|ip| mapped(ip).to_ipv4_mapped()).map(|ip| in_pktinfo {
            ipi_ifindex: 0,
            ipi_spec_dst: in_addr { s_addr: ip.to_bits().to_be() },
            ipi_addr: in_addr { s_addr: 0 },
        });
        let control =
            info.as_ref().map(|it| (ControlMessage::Ipv4PacketInfo(it), nix::cmsg_space!(in_pktinfo)));
        send_all(socket, parcels, addresses.map_while(native), control)
    }

    /// Makes the next one if need be.
    fn has_spare(&self, spares: &mut Vec<UdpSocket>, nth: usize) -> bool {
        if nth == spares.len() && nth < self.0.most_spares {
            spares.extend(self.make_spare());
        }
        nth < spares.len()
    }

    /// The port was bound unshared, and so is ours. Only a socket of our own user that asks for it can join.
    fn make_spare(&self) -> io::Result<UdpSocket> {
        let spare = unbound(self.0.local, self.0.send_buffer)?;
        SockRef::from(self).set_reuse_port(true)?;
        spare.set_reuse_port(true)?;
        spare.bind(&self.0.local.into())?;
        let mut all_to_the_first = sock_filter { code: BPF_RET as u16, jt: 0, jf: 0, k: 0 };
        setsockopt(
            self,
            sockopt::AttachReusePortCbpf,
            &sock_fprog { len: 1, filter: &raw mut all_to_the_first },
        )?;
        Ok(spare.into())
    }
}

impl PartialEq for Outlet {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl AsRawFd for Outlet {
    fn as_raw_fd(&self) -> RawFd {
        self.0.socket.as_raw_fd()
    }
}

impl AsFd for Outlet {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.socket.as_fd()
    }
}

fn unbound(address: SocketAddr, send_buffer: usize) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    // Routers may then fragment, which needs no ICMP to come back. A sandbox may lack the option, and then so be it.
    let _ = set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DONT);
    socket.set_send_buffer_size(send_buffer)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Sends as many as there are `addresses`, which end before the first of a family that the socket lacks.
fn send_all<A: SockaddrLike + Copy>(
    socket: &UdpSocket,
    parcels: &[Parcel<'_>],
    addresses: impl Iterator<Item = Option<A>>,
    control: Option<(ControlMessage<'_>, Vec<u8>)>,
) -> nix::Result<usize> {
    let (addresses, (control, space)) = (Vec::from_iter(addresses), control.unzip());
    if addresses.is_empty() {
        return Err(Errno::EAFNOSUPPORT);
    }
    let mut headers = MultiHeaders::preallocate(addresses.len(), space);
    let slices = parcels.iter().map(|(.., slice)| slice);
    let sent =
        sendmmsg(socket.as_raw_fd(), &mut headers, slices, addresses, control.as_slice(), MsgFlags::empty())?;
    Ok(sent.count())
}

fn mapped(ip: IpAddr) -> Ipv6Addr {
    match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    }
}

fn called_address(control: ControlMessageOwned) -> Option<IpAddr> {
    match control {
        ControlMessageOwned::Ipv4PacketInfo(info) => Some(info.ipi_spec_dst.s_addr.to_ne_bytes().into()),
        ControlMessageOwned::Ipv6PacketInfo(info) => {
            Some(IpAddr::from(info.ipi6_addr.s6_addr).to_canonical())
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests;
