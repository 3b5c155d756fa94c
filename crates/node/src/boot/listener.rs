//! Keeps a boot node's TCP port open while the node is on the roster, with the number that its UDP port has.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::datagrams::{every_interface, roster_port};
use crate::{Handle, api};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Half as many again as one address may keep. They are few, since each can save up its buffers and read them at once.
const CONNECTIONS: usize = 24;
const UNSENT_BYTES: u32 = 16 << 10;
const BACKLOG: i32 = 128;

/// Serves until it is dropped. A port that is in use is tried again, and does not stop the node.
pub(crate) async fn serve(node: Handle, listen: Option<SocketAddr>, uplink_mbit_s: f64) {
    let routes = api::boot_routes(node.clone(), uplink_mbit_s);
    let address_for = |port: Option<u16>| port.map(|port| listen.unwrap_or_else(|| every_interface(port)));
    let own_port = || roster_port(&node, node.current_slot().unwrap_or_default());
    let mut has_warned = false;
    loop {
        let port = own_port();
        match address_for(port).map(|address| (address, bind(address))) {
            Some((address, Ok(listener))) => {
                info!(tcp = %address, "serving newcomers as a boot node");
                let server = https::Server { listener, tls: None, places: CONNECTIONS };
                let moved = async {
                    while own_port() == port {
                        sleep(LOOK_EVERY).await;
                    }
                };
                tokio::select! {
                    () = server.serve(|_| false, routes.clone()) => {}
                    () = moved => {}
                }
            }
            Some((address, Err(error))) if !std::mem::replace(&mut has_warned, true) => {
                warn!(tcp = %address, %error, "cannot serve newcomers; free that port, or give --no-boot-service");
            }
            _ => sleep(LOOK_EVERY).await,
        }
    }
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    TcpListener::from_std(socket.into())
}
