//! The tools of 0.4.0 would misread a Unix deadline. See `journal/bugs/old-tools-drop-unix-deadlines.md`.

use super::*;

#[test]
fn a_tool_that_cannot_read_the_level_gets_no_rows() {
    let cluster = Cluster::start(1);
    for query in ["", "?yields", "?reads=4&yields"] {
        let path = format!("/backup/{}/piece/0/0/0{query}", cluster.local.config().cluster.0);
        let (status, response) = cluster.get("s0a", &path);
        assert!(status == 409 && response.contains("use the nodes' version"), "{response}");
    }
}

#[test]
fn no_object_of_a_backup_passes_for_one_of_an_earlier_version() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    cluster.ask("s0a", &["SET login ann PXAT 4102444800000"]);
    succeeds(&mut place.backup(&cluster, ""));
    assert!(place.files().iter().any(|file| is_in(file, "rows")));
    for file in place.files() {
        let bytes = std::fs::read(&file).unwrap();
        assert!(bytes.is_empty() || bytes.starts_with(b"skein backup 3"), "{file:?}");
    }
}
