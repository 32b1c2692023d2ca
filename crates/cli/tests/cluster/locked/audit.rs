//! Admin commands and failed logins leave a line in the node's log, and no secret does.

use super::*;

#[test]
fn admin_commands_and_failed_logins_are_logged_with_user_and_address() {
    let cluster = locked(1);
    let (node, admin, app) = (cluster.node("s0b"), user(&cluster, "admin"), user(&cluster, "app"));
    let mut client = Connection::over(encrypted(&cluster, &node.client));
    let logins = [&app, &admin].map(|user| format!("AUTH {} {}", user.user(), user.password()));
    for command in [
        "FLUSHDB",
        "AUTH admin mistyped-secret",
        "HELLO 2 AUTH misplaced-secret x",
        &logins[0],
        "SET seat ann",
        "FLUSHALL",
        &logins[1],
        "flushall sync",
        "EVAL redis.call('FLUSHDB') 0",
        "CLIENT KILL USER a\nb",
        "CONFIG SET requirepass redis-secret",
    ] {
        // A script that is refused on a busy machine may not have come to its flush.
        eventually(
            "no refusal",
            || !matches!(client.call(command).unwrap(), Reply::Error(it) if it.starts_with("REFUSED")),
        );
    }
    let wrong = format!("Authorization: Basic {}\r\n", BASE64_STANDARD.encode("monitor:web-secret"));
    for (line, user, more) in [
        ("GET /status", None, &*wrong),
        ("POST /fault/heal", Some(&app), ""),
        ("POST /fault/heal", Some(&admin), ""),
    ] {
        request(encrypted(&cluster, &node.http), line, user, more);
    }
    for (what, user, request) in [
        ("denied an admin command", "(unknown)", "FLUSHDB"),
        ("failed login", "admin", "AUTH"),
        ("failed login", "(unknown)", "AUTH"),
        ("denied an admin command", "app", "FLUSHALL"),
        ("admin command", "admin", "FLUSHALL sync"),
        ("admin command", "admin", "a flush in a script"),
        ("admin command", "admin", "CLIENT KILL USER a"),
        ("failed login", "monitor", "GET /status"),
        ("denied an admin command", "app", "POST /fault/heal"),
        ("admin command", "admin", "POST /fault/heal"),
    ] {
        let parts = [
            format!("skein::audit: {what} user=\"{user}\" address=127.0.0.1:"),
            format!("request=\"{request}"),
        ];
        eventually(&parts.join(" "), || {
            cluster.log("s0b").lines().any(|line| parts.iter().all(|it| line.contains(it)))
        });
    }
    let log = cluster.log("s0b");
    assert!(!["-secret", admin.password(), "seat", "\nb"].iter().any(|it| log.contains(it)), "{log}");
}

#[test]
fn no_flood_keeps_a_users_denied_command_out_of_the_log() {
    let cluster = locked(1);
    let (app, mut client) =
        (user(&cluster, "app"), Connection::over(encrypted(&cluster, &cluster.node("s0b").client)));
    client.call(&format!("AUTH {} {}", app.user(), app.password())).unwrap();
    for number in 0..200 {
        client.call(&format!("CLIENT KILL ID {number}")).unwrap();
    }
    eventually("a line for each", || cluster.log("s0b").matches("denied an admin command").count() == 200);
}
