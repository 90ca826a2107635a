use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zerocopy::FromZeros;

use super::*;

/// The oracle records the committed LSN at each request's arrival. Messages are lost, delayed and reordered, and two
/// senders ask for the same rounds, as during a swap.
#[test]
fn no_request_is_admitted_before_replay_has_its_commits() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let rounds = ReadRounds::new_zeroed();
        let (mut committed_lsn, mut replay_lsn) = (0, 0);
        let (mut requests, mut questions, mut answers) = (Vec::new(), Vec::new(), Vec::new());
        let (mut sent_rounds, mut delayed_rounds) = ([0; 2], [None; 2]);
        let replay_probability = random.random_range(0.01..1.0);
        for _ in 0..2000 {
            match random.random_range(0..7) {
                0 => committed_lsn += 1,
                1 => requests.push((rounds.join_round(), committed_lsn)),
                2 => {
                    let sender = random.random_range(0..2);
                    if let Some(round) = delayed_rounds[sender].take() {
                        rounds.start_round(round);
                        sent_rounds[sender] = round;
                        questions.extend(random.random_bool(0.9).then_some(round));
                    }
                    delayed_rounds[sender] = rounds.wait_for_request(sent_rounds[sender], || true);
                }
                3 if !questions.is_empty() => {
                    answers.push((questions.swap_remove(random.random_range(0..questions.len())), committed_lsn));
                }
                4 if !answers.is_empty() => {
                    let (round, lsn) = answers.swap_remove(random.random_range(0..answers.len()));
                    rounds.publish_read_index(round, Lsn(lsn));
                }
                5 if random.random_bool(replay_probability) => {
                    replay_lsn = random.random_range(replay_lsn..=committed_lsn);
                    rounds.publish_replay_lsn(Lsn(replay_lsn));
                }
                _ => {}
            }
            for (round, required_lsn) in requests.extract_if(.., |(round, _)| rounds.is_admitted(*round)) {
                assert!(replay_lsn >= required_lsn, "seed={seed}: round={round} lacks LSN {required_lsn}");
            }
        }
        let last_round = rounds.wait_for_request(0, || true).unwrap();
        rounds.start_round(last_round);
        rounds.publish_read_index(last_round, Lsn(committed_lsn));
        rounds.publish_replay_lsn(Lsn(committed_lsn));
        assert!(requests.iter().all(|(round, _)| rounds.is_admitted(*round)), "seed={seed}: a request still waits");
    }
}

#[test]
fn backlog_lasts_from_the_answer_until_replay_and_delays_only_until_the_deadline() {
    let rounds = ReadRounds::new_zeroed();
    let round = rounds.join_round();
    rounds.start_round(round);
    assert!(!rounds.has_backlog(), "rounds must overlap on the network");
    rounds.publish_read_index(round, Lsn(1));
    rounds.wait_for_backlog(Instant::now() + std::time::Duration::from_millis(1));
    assert!(rounds.has_backlog());
    rounds.publish_replay_lsn(Lsn(1));
    assert!(!rounds.has_backlog());
}

#[test]
fn a_constant_lag_starves_no_round() {
    let rounds = ReadRounds::new_zeroed();
    let lag = 10 * MAX_PENDING_INDEXES as u64;
    for lsn in 1..=10 * lag {
        let round = rounds.join_round();
        assert_eq!(rounds.wait_for_request(round - 1, || true), Some(lsn));
        rounds.start_round(round);
        rounds.publish_read_index(round, Lsn(lsn));
        rounds.publish_replay_lsn(Lsn(lsn.saturating_sub(lag)));
        assert!(rounds.is_admitted(round.saturating_sub(2 * lag)), "round={round}");
    }
}
