//! The timer that ends idle connections.
//!
//! When a process wakes from a pause, its timers fire before it has looked at its sockets. A request that came meanwhile
//! would be dropped with its connection, so the timer waits a moment more.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use hyper::rt::{Sleep, Timer};

/// Counted from when the time is seen to be up.
const LAST_LOOK: Duration = Duration::from_millis(50);

pub(crate) struct IdleTimer;

struct Idling(Pin<Box<dyn Future<Output = ()> + Send + Sync>>);

impl Timer for IdleTimer {
    fn sleep(&self, span: Duration) -> Pin<Box<dyn Sleep>> {
        self.sleep_until(Instant::now() + span)
    }

    fn sleep_until(&self, end: Instant) -> Pin<Box<dyn Sleep>> {
        Box::pin(Idling(Box::pin(async move {
            tokio::time::sleep_until(end.into()).await;
            tokio::time::sleep(LAST_LOOK).await;
        })))
    }
}

impl Future for Idling {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        self.0.as_mut().poll(cx)
    }
}

impl Sleep for Idling {}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test]
    async fn what_has_come_during_a_pause_is_seen_before_the_time_is_up() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _): (TcpStream, _) = listener.accept().await.unwrap();
        // Its end has passed, as after a pause, and the runtime has not looked at the socket since.
        let time_is_up = IdleTimer.sleep_until(Instant::now() - Duration::from_secs(1));
        client.write_all(b"POST").unwrap();
        tokio::select! {
            biased;
            _ = socket.readable() => {}
            () = time_is_up => panic!("the request was dropped"),
        }
    }
}
