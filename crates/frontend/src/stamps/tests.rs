use super::*;

const MS: u64 = 1_000;
const LARGE: u64 = 100_000;

/// Of `written` bytes of output, all have left, and `acked` have been acknowledged.
fn output(written: u64, acked: u64) -> Option<Progress> {
    Some(Progress { arrived: 0, written, transmitted: written, acked })
}

/// Sends a reply of one byte each 100 ms, up to 10 s. The socket is found empty until `empty_until_us`.
fn after_steady_replies(empty_until_us: u64) -> Stamps {
    let mut stamps = Stamps::new(0);
    for sent in 0..100 {
        let now_us = (sent + 1) * 100 * MS;
        stamps.on_empty(now_us.min(empty_until_us));
        stamps.on_reply(now_us, || output(sent, sent));
    }
    stamps
}

#[test]
fn input_is_as_old_as_the_last_empty_socket_however_new_the_rest_is() {
    let mut stamps = Stamps::new(5 * MS);
    assert_eq!(stamps.on_read(20, || 9_000 * MS), 5 * MS);
    stamps.on_empty(9_000 * MS);
    stamps.on_empty(MS);
    assert_eq!([20, 6].map(|bytes| stamps.on_read(bytes, || 20_000 * MS)), [9_000 * MS; 2]);
    stamps.on_empty(20_000 * MS);
    assert_eq!(stamps.on_read(20, || 20_001 * MS), 20_000 * MS, "so little input has blocked nobody");
}

#[test]
fn stamps_lag_by_a_stall_until_the_node_has_kept_up_for_a_second() {
    let mut stamps = Stamps::new(0);
    stamps.on_read(LARGE, || 4_000 * MS);
    let stamps_ms = [4_001, 4_500, 4_999, 5_000].map(|now_ms| {
        stamps.on_empty(now_ms * MS);
        stamps.on_read(LARGE, || now_ms * MS) / MS
    });
    assert_eq!(stamps_ms, [1, 500, 999, 5_000]);
}

#[test]
fn small_reads_after_a_stall_add_up_to_a_full_buffer() {
    let mut stamps = Stamps::new(0);
    (0..4).for_each(|_| _ = stamps.on_read(2 << 10, || 4_000 * MS));
    stamps.on_empty(4_001 * MS);
    assert_eq!(stamps.on_read(20, || 4_001 * MS), MS);
}

#[test]
fn short_waits_for_room_add_up() {
    let mut stamps = Stamps::new(0);
    for now_ms in (100..=10_000).step_by(100) {
        stamps.on_held_back();
        assert_eq!(stamps.on_read(LARGE, || now_ms * MS), 0);
        stamps.on_empty(now_ms * MS);
    }
}

#[test]
fn a_stamp_is_renewed_to_when_the_last_acknowledged_reply_was_sent() {
    for (acked, renewed_ms) in [(100, 10_000), (90, 9_000), (10, 0)] {
        let mut stamps = after_steady_replies(u64::MAX);
        assert_eq!(stamps.renew(0, 0, 10_050 * MS, || output(100, acked)), renewed_ms * MS);
    }
    assert_eq!(after_steady_replies(u64::MAX).renew(0, 0, 10_050 * MS, || None), 0);
}

#[test]
fn no_stamp_is_renewed_past_input_that_could_be_a_close() {
    let mut stamps = after_steady_replies(3_000 * MS);
    assert_eq!(stamps.renew(0, 0, 10_050 * MS, || output(100, 100)), 3_000 * MS);
}

#[test]
fn a_bulk_load_is_renewed_until_its_close_is_seen() {
    let mut stamps = after_steady_replies(3_000 * MS);
    assert_eq!(stamps.renew(0, BULK_BYTES, 10_050 * MS, || output(100, 100)), 10_000 * MS);
    stamps.on_closed();
    assert_eq!(stamps.renew(0, BULK_BYTES, 10_050 * MS, || output(100, 100)), 3_000 * MS);
}

#[test]
fn only_a_command_that_has_waited_two_seconds_for_any_reply_is_never_renewed() {
    let mut stamps = after_steady_replies(u64::MAX);
    stamps.on_reply(12_000 * MS, || output(100, 100));
    stamps.on_empty(12_500 * MS);
    let renewed_us =
        [10_001 * MS, 10_000 * MS].map(|at_us| stamps.renew(at_us, 0, 12_500 * MS, || output(101, 101)));
    assert_eq!(renewed_us, [12_000 * MS, 10_000 * MS]);
}

#[test]
fn input_renews_only_a_bulk_load_that_has_no_room_for_replies() {
    let full = Progress { arrived: 5, written: 900, transmitted: 100, acked: 100 };
    let (more, unacked) = (Progress { arrived: 6, ..full }, Progress { arrived: 6, acked: 99, ..full });
    for (waiting_bytes, now, is_renewed) in
        [(BULK_BYTES, more, true), (0, more, false), (BULK_BYTES, full, false), (BULK_BYTES, unacked, false)]
    {
        let mut stamps = Stamps::new(0);
        stamps.on_reply(1_500 * MS, || Some(full));
        stamps.on_empty(1_600 * MS);
        assert_eq!(stamps.renew(0, waiting_bytes, 1_600 * MS, || Some(now)) > 0, is_renewed, "{now:?}");
    }
}

#[test]
fn the_kernel_is_asked_seldom_and_not_for_a_fresh_command() {
    let mut stamps = after_steady_replies(u64::MAX);
    stamps.on_reply(10_049 * MS, || panic!("it was just asked"));
    stamps.renew(10_000 * MS, 0, 10_900 * MS, || panic!("the command is fresh"));
    stamps.renew(0, 0, 10_050 * MS, || output(100, 100));
    assert_eq!(stamps.renew(0, 0, 10_900 * MS, || panic!("its answer is fresh")), 10_000 * MS);
}

#[test]
fn a_write_starts_within_two_seconds_of_its_stamp_or_within_one_if_its_client_has_closed() {
    let mut stamps = Stamps::new(0);
    let starts = |stamps: &Stamps| [999, 1_200, 2_000].map(|now_ms| stamps.may_start(0, now_ms * MS));
    assert_eq!(starts(&stamps), [true, true, false]);
    stamps.on_closed();
    assert_eq!(starts(&stamps), [true, false, false]);
}
