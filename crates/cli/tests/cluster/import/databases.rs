//! Each key is imported into its own database.

use std::fs;

use super::*;
use crate::harness::{fails_saying, ok, succeeds, text};

fn select(mut connection: Connection, database: u8) -> Connection {
    assert_eq!(connection.call(&format!("SELECT {database}")).unwrap(), ok());
    connection
}

#[test]
fn databases_are_kept_from_a_file_an_export_and_another_cluster() {
    let Some(redis) = Redis::start_with(&["--databases", "20"]) else { return };
    // The names are the same in each, and the values differ.
    let sizes = [(0, 10), (1, 5_000), (15, 20)];
    sizes.iter().for_each(|&(database, size)| eval(&mut select(redis.connect(), database), FILL, size));
    let assert_has_all = |cluster: &Cluster| {
        for database in [0, 1, 2, 15] {
            assert_has(
                select(cluster.connect("s0a"), database),
                &contents(select(redis.connect(), database)),
            );
        }
    };
    let (first, second) = (Cluster::start(2), Cluster::start(1));
    let rdb = redis.save();
    succeeds(&mut import(&first, &rdb));
    assert_has_all(&first);
    assert!(succeeds(&mut import(&first, &rdb)).contains("Imported 0 keys."));

    let lines = rdb.with_extension("jsonl");
    fs::write(&lines, skein(first.local.dir(), "export").output().unwrap().stdout).unwrap();
    for source in [lines.display().to_string(), format!("redis://{}", first.node("s1b").client)] {
        assert_eq!(second.ask("s0a", &["FLUSHALL"]), ok());
        succeeds(&mut import(&second, source));
        assert_has_all(&second);
    }

    assert_eq!(first.ask("s0a", &["SELECT 15", "SET string:7 other"]), ok());
    fails_saying(&mut import(&first, &rdb), r#"1 key: "string:7" in database 15"#);
    select(redis.connect(), 17).call("SET far 17").unwrap();
    let rdb = redis.save();
    fails_saying(&mut import(&second, &rdb), r#"database 17, with 1 key: "far""#);
    succeeds(import(&second, &rdb).args(["--db", "17", "--into-db", "2"]));
    assert_eq!(second.ask("s0a", &["SELECT 2", "GET far"]), text(17));

    fs::write(
        &lines,
        r#"{"key":"late","type":"string","value":"4","db":4} {"key":"late","type":"string","value":"0"}"#,
    )
    .unwrap();
    succeeds(&mut import(&second, &lines));
    assert_eq!(
        [4, 0].map(|it| second.ask("s0a", &[&format!("SELECT {it}"), "GET late"])),
        [text(4), text(0)]
    );
}

#[test]
fn nothing_is_imported_before_the_level_of_databases_is_active() {
    let Some(redis) = Redis::start_with(&[]) else { return };
    [0, 1].into_iter().for_each(|database| eval(&mut select(redis.connect(), database), FILL, 1));
    let level = Some(skein_data::Level::OLDEST);
    let cluster = Cluster::start_like(skein_cluster::Spec { level, ..Default::default() }, 1);
    fails_saying(&mut import(&cluster, redis.save()), "--finalize");
    assert_eq!(cluster.ask("s0a", &["DBSIZE"]), Reply::Integer(0));
}
