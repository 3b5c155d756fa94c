//! Lower bounds are exact. Upper bounds would be timed tests, so accuracy is printed and not asserted.

use std::ops::Range;

use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use super::*;

const MS: Duration = Duration::from_millis(1);

struct Fixed {
    delay: Duration,
    cut: Option<Range<Instant>>,
}

impl Route for Fixed {
    fn delay(&mut self, _: usize) -> Duration {
        self.delay
    }

    fn cut_until(&self, at: Instant) -> Option<Instant> {
        self.cut.as_ref().filter(|cut| cut.contains(&at)).map(|cut| cut.end)
    }
}

fn delayed(ms: u32) -> Fixed {
    Fixed { delay: MS * ms, cut: None }
}

async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let far = listener.accept().await.unwrap().0;
    near.set_nodelay(true).unwrap();
    far.set_nodelay(true).unwrap();
    (near, far)
}

#[tokio::test]
async fn a_round_trip_takes_both_delays() {
    let (near, mut far) = sockets().await;
    let mut near = Shaper::new(None, None).dialled(near, delayed(10), delayed(15));
    tokio::spawn(async move {
        while let Ok(byte) = far.read_u8().await {
            far.write_u8(byte).await.unwrap();
        }
    });
    let mut trips = Vec::new();
    for byte in 0..40 {
        let start = Instant::now();
        near.write_u8(byte).await.unwrap();
        assert_eq!(near.read_u8().await.unwrap(), byte);
        trips.push(start.elapsed());
    }
    assert!(trips[0] >= MS * 48, "the first also waits for TCP's handshake");
    trips.sort();
    assert!(trips[0] >= MS * 25 - 2 * TIMER_LAG);
    println!("25 ms asked for: least {:?}, median {:?}", trips[0], trips[20]);
}

#[tokio::test]
async fn connections_share_the_uplink_and_lose_nothing() {
    let shaper = Shaper::new(Some(16.0), None);
    let sent: Vec<u8> = (0..300_000u32).map(|n| (n % 251) as u8).collect();
    let start = Instant::now();
    let transfer = async || {
        let (near, mut far) = sockets().await;
        let (mut near, copy) = (shaper.dialled(near, delayed(1), delayed(1)), sent.clone());
        tokio::spawn(async move { near.write_all(&copy).await });
        let mut received = Vec::new();
        far.read_to_end(&mut received).await.unwrap();
        assert!(received == sent);
    };
    tokio::join!(transfer(), transfer());
    assert!(start.elapsed() >= MS * 300);
}

#[tokio::test]
async fn the_downlink_slows_an_unshaped_sender() {
    let (near, mut far) = sockets().await;
    let mut near = Shaper::new(None, Some(16.0)).accepted(near);
    let start = Instant::now();
    tokio::spawn(async move { far.write_all(&[7; 400_000]).await });
    assert_eq!(near.read_to_end(&mut Vec::new()).await.unwrap(), 400_000);
    assert!(start.elapsed() >= MS * 200);
}

#[tokio::test]
async fn a_cut_hides_even_that_the_other_side_has_gone() {
    let (near, mut far) = sockets().await;
    let (start, whole_at) = (Instant::now(), Instant::now() + MS * 200);
    let back = Fixed { delay: MS, cut: Some(start..whole_at) };
    let mut near = Shaper::new(None, None).dialled(near, delayed(1), back);
    near.write_u8(1).await.unwrap();
    assert_eq!(far.read_u8().await.unwrap(), 1, "the cut is one-way");
    drop(far);
    assert_eq!(near.read(&mut [0]).await.unwrap(), 0);
    assert!(Instant::now() >= whole_at);
}
