use super::*;

const GOOD: &str = r#"
cluster = "9f2c41d07be35a68"
[[shards]]
nodes = [{ id = "s0a", client = "db1:1", peer = "db1:2", http = "db1:3" }]
[[shards]]
nodes = [{ id = "s1a", client = "db2:1", peer = "db2:2", http = "db2:3" }]
"#;

#[test]
fn a_config_survives_being_written_and_read() {
    let settings = "delay = '1500us'\nkeep_tokens = '10m'\ndelivery = 'total-order'\nmemory = '64MiB'";
    for text in [GOOD.to_owned(), format!("{settings}{GOOD}")] {
        let config = Config::parse(&text).unwrap();
        assert_eq!(Config::parse(&toml::to_string(&config).unwrap()).unwrap(), config);
        assert_eq!(config.find("s1a").unwrap().0, NodeId { shard: 1, replica: 0 });
    }
}

#[test]
fn a_generation_is_never_written_as_a_number_that_would_be_rounded() {
    for written in ["9007199254740993", "'9007199254740993'"] {
        let config = Config::parse(&GOOD.replace("{ id", &format!("{{ generation = {written}, id"))).unwrap();
        assert_eq!(config.shards[0].nodes[0].generation, (1 << 53) + 1);
        let json = serde_json::to_value(&config).unwrap();
        assert_eq!(json["shards"][0]["nodes"][0]["generation"], "9007199254740993");
        assert_eq!(serde_json::from_value::<Config>(json).unwrap(), config);
        assert_eq!(Config::parse(&toml::to_string(&config).unwrap()).unwrap(), config);
    }
}

#[test]
fn who_names_a_replaced_node_is_told_of_its_successor() {
    let config = Config::parse(&GOOD.replace("s1a", "s1a-4f09c2e")).unwrap();
    for (id, example) in [("s1a", "s1a-4f09c2e"), ("s1a-0000001", "s1a-4f09c2e"), ("s1", "s0a")] {
        let message = config.find(id).unwrap_err().to_string();
        assert!(message.ends_with(&format!("such as `{example}`")), "{message}");
    }
}

#[test]
fn each_mistake_is_met_with_advice() {
    let node = |id| format!("{{ id = '{id}', client = '{id}:1', peer = '{id}:2', http = '{id}:3' }}");
    let more = |ids: &[&'static str]| {
        let nodes: Vec<_> = ids.iter().copied().map(node).collect();
        format!("{GOOD}[[shards]]\nnodes = [{}]", nodes.join(","))
    };
    for (text, advice) in [
        (more(&["x", "y"]), "shard 2 has 2 replicas; use 3"),
        (more(&["x", "y", "z"]), "give every shard the same number"),
        (more(&["s0a"]), "give each its own id"),
        (GOOD.replace("s1a", "../x"), "use up to 25 letters"),
        (GOOD.replace("s1a", &"x".repeat(26)), "use up to 25 letters"),
        (GOOD.replace("db2:3", "db1:1"), "both s0a's `client` and s1a's `http`"),
        (GOOD.replace("db2:3", "db2"), "write host:port"),
        (GOOD.replace("{ id", "{ generation = 'new', id"), "as `skein replace` wrote it"),
        (GOOD.replace("9f2c", "prod"), "16 hexadecimal digits"),
        (format!("memory = '1KiB'{GOOD}"), "at least 8MiB"),
        (format!("keep_token = '1h'{GOOD}"), "`keep_tokens`"),
        ("cluster = '1'\nshards = []".to_owned(), "between 1 and 16384"),
    ] {
        let message = Config::parse(&text).unwrap_err().to_string();
        assert!(message.contains(advice), "{message}");
    }
}

#[test]
fn founders_cannot_be_edited_but_a_shard_may_be_added_with_its_own() {
    let mut config = Config::parse(GOOD).unwrap();
    config.name_founders(1, &[FolderId(8)]);
    assert_eq!(Config::parse(&toml::to_string(&config).unwrap()).unwrap(), config);
    config.name_founders(0, &[FolderId(7)]);
    Config { shards: config.shards[..1].into(), ..config.clone() }.validate().unwrap();

    let edits: [fn(&mut Config); 7] = [
        |config| config.shards[0].founders[0] = FolderId(9),
        |config| config.shards[0].founders.clear(),
        |config| config.shards[0].origin = None,
        |config| config.shards.swap(0, 1),
        |config| config.cluster.0 += 1,
        |config| config.name_founders(0, &[FolderId(8)]),
        |config| config.name_founders(0, &[FolderId(7), FolderId(9)]),
    ];
    for edit in edits {
        let mut edited = config.clone();
        edit(&mut edited);
        assert!(matches!(edited.validate(), Err(ConfigError::Founders(_))), "{edited:?}");
    }
}

/// One shard, with a node in each of these zones. `-` stands for an unknown one.
fn in_zones(zones: &str) -> Config {
    let node = |(at, zone)| {
        let zone = if zone == '-' { String::new() } else { format!("zone = '{zone}',") };
        format!("{{ id = 'n{at}', {zone} client = 'n{at}:1', peer = 'n{at}:2', http = 'n{at}:3' }},")
    };
    let nodes = String::from_iter(zones.chars().enumerate().map(node));
    Config::parse(&format!("cluster = '1'\n[[shards]]\nnodes = [{nodes}]")).unwrap()
}

#[test]
fn a_zone_with_a_majority_is_found_however_it_is_spelled() {
    for (zones, found) in [
        ("a", ""),
        ("abc", ""),
        ("---", ""),
        ("a--", ""),
        ("baA", "a"),
        ("a-a", "a"),
        ("aabbc", ""),
        ("abbab", "b"),
    ] {
        let config = in_zones(zones);
        assert_eq!(config.shards[0].majority_zone(), found.parse().ok().as_ref(), "{zones}");
        assert_eq!(Config::parse(&toml::to_string(&config).unwrap()).unwrap(), config);
    }
}

#[test]
fn a_successor_makes_a_majority_with_other_places_and_their_learners() {
    let peers = |config: &Config, zone: &str| {
        let peers = config.majority_with(NodeId { shard: 0, replica: 0 }, &zone.parse().unwrap());
        String::from_iter(peers.iter().map(|node| node.id.as_str()))
    };
    assert_eq!(["a", "b", "d"].map(|zone| peers(&in_zones("abc"), zone)), ["", "n1", ""]);
    let mut five = in_zones("aabbc");
    assert_eq!(["a", "b", "c"].map(|zone| peers(&five, zone)), ["", "n2n3", ""]);
    for (replaces, found) in [("n4", ""), ("n1", "newn4")] {
        let node = NodeConfig { id: "new".into(), ..five.shards[0].nodes[4].clone() };
        five.learners = vec![LearnerConfig { replaces: replaces.into(), node }];
        assert_eq!(peers(&five, "c"), found);
    }
}
