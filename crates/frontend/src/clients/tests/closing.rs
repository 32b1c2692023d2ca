//! A connection that is about to end still gets a reply to each command.

use super::*;

/// Serves the only connection for as long as it lasts, and returns what it was sent.
fn serve(frontend: &mut Clients<Node>, answer: &Reply) -> String {
    let mut output = Vec::new();
    for _ in 0..100_000 {
        for (ticket, attempt) in receive(frontend, 1) {
            if frontend.prepare(ticket, attempt, 1).is_some() {
                frontend.reply(ticket, answer.clone(), 1);
            }
        }
        let Some(Client { session, .. }) = frontend.clients.get_mut(0) else {
            return String::from_utf8(output).unwrap();
        };
        output.extend(session.output());
        session.consume(session.output().len());
        frontend.flush(1);
    }
    panic!("it stays open")
}

#[test]
fn a_client_that_half_closes_behind_a_pop_is_told_that_it_has_taken_nothing() {
    let mut frontend = clients();
    connect(&mut frontend, "BLPOP jobs 1\r\nPING\r\n");
    frontend.clients[0].socket.is_closed = true;
    let replies = serve(&mut frontend, &Ok(Answer::Committed(vec![(0, Output::Type(ValueType::List))])));
    assert!(replies.starts_with("-REFUSED") && replies.ends_with("+PONG\r\n"), "{replies}");
}

#[test]
fn a_pipeline_that_outlasts_a_stop_is_answered_to_its_end() {
    let mut frontend = clients();
    connect(&mut frontend, "");
    frontend.clients[0].socket.input = "SET k v\r\n".repeat(20_000).into_bytes().into();
    let first = (0..10).flat_map(|_| take_up(&mut frontend, 1)).last().unwrap();
    frontend.close(Closing::WhenAnswered);
    frontend.reply(first, COMMITTED, 1);
    let replies = serve(&mut frontend, &COMMITTED);
    assert_eq!(replies.lines().count(), 20_000);
    assert!(replies.lines().skip_while(|&line| line == "+OK").all(|line| line.starts_with("-REFUSED")));
}
