use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::start_delayed_link;

const ROUND_TRIP_TIME: Duration = Duration::from_millis(2);

fn start_echo_link() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = start_delayed_link(listener.local_addr().unwrap(), ROUND_TRIP_TIME).unwrap();
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            thread::spawn(move || io::copy(&mut &socket, &mut &socket));
        }
    });
    address
}

#[test]
fn no_reply_is_early() {
    let address = start_echo_link();
    let exchange_messages = || {
        let mut socket = TcpStream::connect(address).unwrap();
        for _ in 0..100 {
            let start_time = Instant::now();
            socket.write_all(b"x").unwrap();
            socket.read_exact(&mut [0]).unwrap();
            assert!(start_time.elapsed() >= ROUND_TRIP_TIME);
        }
    };
    thread::scope(|scope| (0..16).for_each(|_| _ = scope.spawn(exchange_messages)));
}

#[test]
fn streams_arrive_whole_and_end() {
    let address = start_echo_link();
    let echo_stream = |seed: u64| {
        let mut random = StdRng::seed_from_u64(seed);
        // The largest streams exceed the windows and socket buffers while the reader sleeps.
        let mut expected = vec![0_u8; random.random_range(1 << seed..2 << seed)];
        random.fill(&mut expected[..]);
        let mut socket = &TcpStream::connect(address).unwrap();
        let mut actual = Vec::new();
        thread::scope(|scope| {
            let chunks = expected.chunks(random.random_range(1000..200_000));
            scope.spawn(move || {
                chunks.for_each(|chunk| socket.write_all(chunk).unwrap());
                socket.shutdown(Shutdown::Write).unwrap();
            });
            thread::sleep(Duration::from_millis(200));
            socket.read_to_end(&mut actual).unwrap();
        });
        assert!(actual == expected, "seed={seed}: {} of {} bytes", actual.len(), expected.len());
    };
    thread::scope(|scope| (0..=25).for_each(|seed| _ = scope.spawn(move || echo_stream(seed))));
}
