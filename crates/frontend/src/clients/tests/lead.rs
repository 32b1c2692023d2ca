use super::{clients, connect};

#[test]
fn only_a_client_that_has_asked_is_told_when_its_node_gives_way_and_only_once() {
    let mut frontend = clients();
    ["INFO skein FOLLOW\r\n", "INFO skein\r\n"].into_iter().for_each(|input| connect(&mut frontend, input));
    let mut turn = |has_given_way| {
        frontend.host.has_given_way = has_given_way;
        frontend.clients.iter_mut().for_each(|(_, client)| client.socket.output = Some(Vec::new()));
        frontend.turn(|| 1, |_, _| Vec::new());
        [0, 1].map(|key| String::from_utf8(frontend.clients[key].socket.output.take().unwrap()).unwrap())
    };
    let [asked, plain] = turn(false);
    assert_eq!(asked, plain);
    assert_eq!(turn(false), ["", ""]);
    let [told, untold] = turn(true);
    assert!(told.starts_with("*2\r\n:-1\r\n$") && told.contains("skein_role:follower"), "{told}");
    assert_eq!(untold, "");
    assert_eq!(turn(true), ["", ""]);
}
