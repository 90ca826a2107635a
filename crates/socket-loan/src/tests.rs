//! Ends loans at arbitrary moments of a running exchange, and checks that every byte is accounted for.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use branchline_session_protocol::REPORT_TAG;
use rustix::event::epoll;
use rustix::io::Errno;

use crate::{Borrower, Direction, Lender, WaitSet};

const REQUEST: &[u8] = b"Q\0\0\0\x05\0";
const REPORT: &[u8] = &[REPORT_TAG, 0, 0, 0, 5, 0];
const RESPONSE: &[u8] = b"Z\0\0\0\x05I";
const REQUEST_COUNT: usize = 600;

/// Answers one request at a time until the gateway closes.
fn run_backend(mut borrower: Borrower<'_>, answered_count: &AtomicUsize) {
    loop {
        match borrower.receive_requests(&mut [0; REQUEST.len()]) {
            Err(Errno::AGAIN) => thread::yield_now(),
            Ok(0) => return,
            result => {
                assert_eq!(result, Ok(REQUEST.len()));
                // The second part starts inside a header.
                for part in [REPORT, RESPONSE].concat().chunks(REPORT.len() + 2) {
                    assert_eq!(borrower.send_responses(part), Ok(part.len()));
                }
                answered_count.fetch_add(1, Ordering::SeqCst);
            }
        }
    }
}

fn read_remaining_bytes(mut stream: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).unwrap();
    bytes
}

#[test]
fn transcript_accounts_for_every_byte_whenever_the_loan_ends() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    for round in 0..300 {
        let to_backend = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (to_gateway, _) = listener.accept().unwrap();
        to_gateway.set_nonblocking(true).unwrap();
        let (mut client, to_client) = UnixStream::pair().unwrap();
        client.write_all(&REQUEST.repeat(REQUEST_COUNT)).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
        let (mut borrower, announcement) = Borrower::open(to_gateway.as_fd()).unwrap();
        borrower.attach_wait_set(WaitSet { epoll: epoll.as_fd(), event_data: 0 }).unwrap();
        let loan =
            Lender::connect_to(&announcement).unwrap().lend_socket(to_client.as_fd(), to_backend.as_fd()).unwrap();

        let answered_count = AtomicUsize::new(0);
        let transcript = thread::scope(|scope| {
            scope.spawn(|| run_backend(borrower, &answered_count));
            while answered_count.load(Ordering::SeqCst) < round % 20 {
                thread::yield_now();
            }
            let transcript = std::iter::repeat_with(|| loan.end_loan(to_backend.as_fd()).unwrap()).flatten().next();
            to_backend.shutdown(Shutdown::Write).unwrap();
            transcript.unwrap()
        });
        to_gateway.shutdown(Shutdown::Write).unwrap();
        to_client.shutdown(Shutdown::Write).unwrap();

        let entries = transcript.list_entries().unwrap();
        let [requests, responses] = [Direction::Request, Direction::Response].map(|direction| {
            let entries = entries.iter().filter(|entry| entry.direction == direction);
            let bytes: Vec<u8> = entries.clone().flat_map(|entry| entry.bytes).copied().collect();
            (bytes, entries.map(|entry| entry.delivered_bytes).sum::<usize>())
        });
        let answered_count = answered_count.into_inner();
        assert_eq!([requests.0, read_remaining_bytes(&to_client)].concat(), REQUEST.repeat(REQUEST_COUNT));
        assert_eq!(requests.1, answered_count * REQUEST.len());
        let expected_responses = [REPORT, RESPONSE].concat().repeat(answered_count);
        assert_eq!([responses.0, read_remaining_bytes(&to_backend)].concat(), expected_responses);
        assert_eq!(read_remaining_bytes(&client), RESPONSE.repeat(answered_count)[..responses.1]);
    }
}
