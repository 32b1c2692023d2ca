//! A run with holds: hashes whose fields end in crowds are read in all ways, while nodes fail and slots move.
//!
//! One block gives each hash its fields, and a plain key beside it a lifetime too. So all those count from one instant, and every answer
//! bounds the hash's **age**. That must agree with the key's, never fall, and never be ahead of real time. In a calm run it is real time.
//! Only a TTL may grow, when all of a shard's machines reboot. What has been seen to be gone stays gone even then.

use std::ops::Range;

use skein_data::{ShardId, slot_of};
use skein_protocol::MoveOrder;

use super::faults::{Faults, any_node, draw_world};
use super::{Connection, Reply, Sessions};
use crate::check::Invariant::{Lifetimes, Liveness};
use crate::check::{CheckResult, ensure};
use crate::rng::Rng;
use crate::world::World;

const STEP_US: u64 = 10_000;
const STEPS: usize = 600;
const SETTLING_US: u64 = 15_000_000;
const CLIENTS: usize = 12;
const TAGS: [&str; 3] = ["a", "b", "c"];

/// A Unix time that a leader tells can be off by this much.
const ROUNDING_MS: i64 = 2;

struct Hash {
    name: String,
    /// Of its fields, in order. Each is named after its own.
    lifetimes_ms: Vec<i64>,
    name_bytes: usize,
    /// The lifetime of the key beside it.
    key_ms: i64,
    /// One more field has no lifetime.
    stays: bool,
    /// The Unix time from which they count, once the block has been answered.
    began_ms: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Read {
    Length,
    /// A script asks for it only once it has found the hash.
    LengthIfThere,
    /// The length of this command's reply.
    Listing(&'static str),
    Exists,
    Key,
    /// These are of the field with this lifetime.
    Field(i64),
    Left(i64),
    /// A write whose condition fails.
    Renewal(i64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Pipeline,
    Block,
    Script,
}

#[derive(Debug)]
struct Request {
    connection: Connection,
    /// The numbers of its replies on that.
    replies: Range<usize>,
    sent_ms: i64,
    form: Form,
    /// Each with its hash.
    reads: Vec<(usize, Read)>,
    writes: bool,
}

/// What one transaction has shown: for each hash that it has read, a range that has its age.
struct Sight<'a> {
    request: &'a Request,
    answered_ms: i64,
    reads: &'a [(usize, Read)],
    ages: Vec<(usize, Range<i64>)>,
}

#[derive(Default)]
struct Record {
    hashes: Vec<Hash>,
    /// The connections of the blocks that make those.
    makers: Vec<Connection>,
    requests: Vec<Request>,
    /// Each tag's slot with a shard that has had it, or was told to take it.
    owners: Vec<(u16, ShardId)>,
    /// When such a shard of a tag's slot was restarted.
    reboots_ms: Vec<(u16, i64)>,
}

pub(crate) struct Holds {
    rng: Rng,
    sessions: Sessions,
    faults: Faults,
    fault_percent: u64,
    move_percent: u64,
    /// Each with the number of its commands.
    clients: Vec<(Connection, usize)>,
    record: Record,
}

fn now_ms(world: &World) -> i64 {
    (world.now_us() / 1_000) as i64
}

fn integers(reply: &Reply) -> Vec<i64> {
    reply.text.split(' ').filter_map(|word| word.strip_prefix(':')?.parse().ok()).collect()
}

impl Hash {
    fn field(&self, lifetime_ms: i64) -> String {
        format!("{lifetime_ms:0bytes$}", bytes = self.name_bytes)
    }

    fn end_ms(&self) -> i64 {
        self.lifetimes_ms.last().copied().filter(|_| !self.stays).unwrap_or(i64::MAX)
    }

    fn command(&self, read: Read) -> String {
        let name = &self.name;
        match read {
            Read::Length | Read::LengthIfThere => format!("HLEN {name}"),
            Read::Listing(command) => command.replace('#', name),
            Read::Exists => format!("EXISTS {name}"),
            Read::Key => format!("EXISTS {name}key"),
            Read::Field(ms) => format!("HEXISTS {name} {}", self.field(ms)),
            Read::Left(ms) => format!("HPTTL {name} FIELDS 1 {}", self.field(ms)),
            Read::Renewal(ms) => format!("HEXPIRE {name} 99 NX FIELDS 1 {}", self.field(ms)),
        }
    }

    fn call(&self, read: Read) -> String {
        let call = |read| format!("redis.call('{}')", self.command(read).replace(' ', "','"));
        match read {
            Read::LengthIfThere => format!("{} == 1 and {} or 0", call(Read::Exists), call(read)),
            Read::Listing(_) => format!("#{}", call(read)),
            _ => call(read),
        }
    }

    /// The ages at which a read gives this number.
    fn ages(&self, read: Read, number: i64) -> Range<i64> {
        let split = |ms, is_alive| if is_alive { 0..ms } else { ms..i64::MAX };
        match read {
            Read::Length | Read::LengthIfThere | Read::Listing(_) => {
                let bounds = [&[0][..], &self.lifetimes_ms, &[i64::MAX]].concat();
                let gone = self.lifetimes_ms.len() as i64 + i64::from(self.stays) - number;
                let pair = usize::try_from(gone).ok().and_then(|gone| bounds.get(gone..gone + 2));
                pair.map_or(0..0, |pair| pair[0]..pair[1])
            }
            Read::Exists => split(self.end_ms(), number == 1),
            Read::Key => split(self.key_ms, number == 1),
            Read::Field(ms) => split(ms, number == 1),
            Read::Left(ms) if number != -2 => ms - number..(ms - number + 1).min(ms),
            Read::Left(ms) | Read::Renewal(ms) => split(ms, number != -2),
        }
    }
}

impl Read {
    /// Whether its result can change every millisecond.
    fn is_fleeting(self) -> bool {
        matches!(self, Self::Length | Self::LengthIfThere | Self::Listing(_) | Self::Left(_))
    }
}

impl Request {
    /// No two clocks can be read at once. And a script of several shards shows what it has found before it takes effect.
    fn may_be_refused(&self) -> bool {
        let fleeting = self.reads.iter().filter(|(_, read)| read.is_fleeting()).count();
        match self.form {
            Form::Pipeline => false,
            Form::Block => fleeting > 1,
            Form::Script => fleeting > 0 && (self.writes || self.reads.len() > 1),
        }
    }
}

impl Holds {
    pub fn draw(seed: u64) -> (World, Self) {
        let mut rng = Rng::new(seed);
        let (world, (fault_percent, move_percent)) =
            (draw_world(&mut rng), [(0, 0), (0, 2), (1, 0), (1, 2)][(seed % 4) as usize]);
        let (sessions, faults, clients, record) = Default::default();
        (world, Self { rng, sessions, faults, fault_percent, move_percent, clients, record })
    }

    pub fn play(mut self, world: &mut World) -> CheckResult {
        self.sessions.run(world, 1_000_000)?;
        let subscriber = self.send_anew(world, "PSUBSCRIBE __keyevent@0__:*\r\n");
        self.sessions.run(world, 500_000)?;
        let slots = TAGS.map(|tag| slot_of(tag.as_bytes()));
        self.record.owners.extend(slots.map(|slot| (slot, world.settings.slots.owner(slot))));
        for _ in 0..STEPS {
            if self.rng.percent(self.fault_percent) {
                match self.rng.index(3) {
                    0 => self.faults.inject(&mut self.rng, world),
                    1 => self.faults.inject_outage(&mut self.rng, world),
                    _ => {
                        let shard = self.faults.restart_shard(&mut self.rng, world);
                        let owned = self.record.owners.iter().filter(|it| Some(it.1) == shard);
                        self.record.reboots_ms.extend(owned.map(|it| (it.0, now_ms(world))));
                    }
                }
            }
            if self.rng.percent(self.move_percent) {
                self.move_a_tag(world);
            }
            if self.rng.percent(5) {
                self.make_hash(world);
            }
            self.run_clients(world);
            self.faults.restart_due(world);
            self.sessions.run(world, STEP_US)?;
        }
        for _ in 0..SETTLING_US / STEP_US {
            self.faults.restart_due(world);
            self.sessions.run(world, STEP_US)?;
        }
        self.audit_ages()?;
        self.audit_events(subscriber)
    }

    fn send_anew(&mut self, world: &World, input: &str) -> Connection {
        let connection = self.sessions.connect(world, any_node(&mut self.rng, world));
        self.sessions.send(connection, input);
        connection
    }

    fn move_a_tag(&mut self, world: &mut World) {
        let slot = slot_of(self.rng.pick(&TAGS).as_bytes());
        let [asked, to] = [(); 2].map(|()| any_node(&mut self.rng, world));
        if let Some(leader) = world.leader(world.slot_map(asked).owner(slot)) {
            let order = MoveOrder { first: slot, last: slot, to: to.shard, bytes_per_s: 1 << 30 };
            world.move_slots(leader, order);
            self.record.owners.push((slot, to.shard));
        }
    }

    fn make_hash(&mut self, world: &World) {
        let Self { rng, record, .. } = self;
        let (first_ms, gap_ms) = (50 + rng.up_to(400) as i64, rng.pick(&[1, 1, 3, 20]));
        let count = rng.pick(&[1, 4, 40, 300]).min(900 / gap_ms);
        let lifetimes_ms = Vec::from_iter((0..count).map(|at| first_ms + at * gap_ms));
        let hash = Hash {
            name: format!("{{{}}}{}", rng.pick(&TAGS), record.hashes.len()),
            name_bytes: rng.pick(&[1, 1, 40, 150]),
            key_ms: rng.pick(&lifetimes_ms),
            stays: rng.percent(50),
            began_ms: None,
            lifetimes_ms,
        };
        let Hash { name, key_ms, .. } = &hash;
        let hold = |&ms| format!("HSETEX {name} PX {ms} FIELDS 1 {} 1\r\n", hash.field(ms));
        let stays = if hash.stays { format!("HSET {name} stays 1\r\n") } else { String::new() };
        let holds = String::from_iter(hash.lifetimes_ms.iter().map(hold));
        let key = format!("SET {name}key 1 PX {key_ms}\r\nPEXPIRETIME {name}key\r\n");
        let maker = self.send_anew(world, &format!("MULTI\r\n{stays}{holds}{key}EXEC\r\n"));
        self.record.hashes.push(hash);
        self.record.makers.push(maker);
    }

    fn run_clients(&mut self, world: &World) {
        let Self { sessions, clients, record, .. } = self;
        for (hash, &maker) in
            record.hashes.iter_mut().zip(&record.makers).filter(|it| it.0.began_ms.is_none())
        {
            let answer = sessions.replies(maker).last().filter(|reply| reply.text.starts_with('*'));
            hash.began_ms = answer.and_then(|reply| Some(integers(reply).last()? - hash.key_ms));
        }
        clients.retain(|&(connection, _)| !sessions.has_ended(connection));
        if clients.len() < CLIENTS {
            let connection = self.send_anew(world, "");
            self.clients.push((connection, 0));
        }
        // A fault may have lengthened the lifetimes of any.
        let hashes = &self.record.hashes;
        let known = Vec::from_iter((0..hashes.len()).filter(|&at| hashes[at].began_ms.is_some()));
        let recent = &known[known.len().saturating_sub(5)..];
        for client in 0..self.clients.len() {
            let (connection, commands) = self.clients[client];
            if !known.is_empty()
                && self.sessions.replies(connection).len() == commands
                && self.rng.percent(50)
            {
                let among = if self.rng.percent(90) { recent } else { &known };
                self.ask(client, among, now_ms(world));
            }
        }
    }

    fn draw_read(&mut self, at: usize, form: Form, now_ms: i64) -> Read {
        let (rng, hash) = (&mut self.rng, &self.record.hashes[at]);
        // Mostly one that is about to end.
        let age_ms = now_ms - hash.began_ms.unwrap_or(0) + rng.up_to(60) as i64;
        let next_ms = hash.lifetimes_ms.iter().copied().find(|&ms| ms >= age_ms);
        let ms = next_ms.filter(|_| rng.percent(70)).unwrap_or(rng.pick(&hash.lifetimes_ms));
        match rng.index(10) {
            0 if form != Form::Block => Read::Listing(rng.pick(&["HKEYS #", "HVALS #", "HRANDFIELD # 999"])),
            0 | 1 => Read::Length,
            2 => Read::LengthIfThere,
            3 => Read::Exists,
            4 | 5 => Read::Key,
            6 => Read::Left(ms),
            7 => Read::Renewal(ms),
            _ => Read::Field(ms),
        }
    }

    fn ask(&mut self, client: usize, among: &[usize], sent_ms: i64) {
        let (form, mut reads) = (self.rng.pick(&[Form::Pipeline, Form::Block, Form::Script]), Vec::new());
        for _ in 0..self.rng.pick(&[1, 2, 2, 3]) {
            let at = self.rng.pick(among);
            let read = self.draw_read(at, form, sent_ms);
            let is_left = |read: &Read| matches!(read, Read::Left(_));
            if !is_left(&read) || !reads.iter().any(|(_, read)| is_left(read)) {
                reads.push((at, read));
            }
        }
        let (hashes, writes) = (&self.record.hashes, self.rng.percent(30));
        let other = &hashes[self.rng.pick(among)];
        let write = match other.stays {
            true => ["HSET", &other.name, "stays", "2"],
            false => ["SET", self.rng.pick(&TAGS), "1", "NX"],
        };
        let mut commands = Vec::from_iter(reads.iter().map(|&(at, read)| hashes[at].command(read)));
        commands.extend(writes.then(|| write.join(" ")));
        if form == Form::Block {
            commands = [vec!["MULTI".into()], commands, vec!["EXEC".into()]].concat();
        } else if form == Form::Script {
            let calls = Vec::from_iter(reads.iter().map(|&(at, read)| hashes[at].call(read))).join(",");
            let write = if writes { format!("redis.call('{}')", write.join("','")) } else { String::new() };
            commands = vec![format!("EVAL \"local found = {{{calls}}} {write} return found\" 0")];
        }
        let (connection, first) = self.clients[client];
        self.sessions.send(connection, &(commands.join("\r\n") + "\r\n"));
        self.clients[client].1 += commands.len();
        let writes = writes || reads.iter().any(|(_, read)| matches!(read, Read::Renewal(_)));
        let replies = first..first + commands.len();
        self.record.requests.push(Request { connection, replies, sent_ms, form, reads, writes });
    }

    fn is_calm(&self) -> bool {
        self.fault_percent == 0 && self.move_percent == 0
    }

    fn sights(&self) -> CheckResult<Vec<Sight<'_>>> {
        let mut sights = Vec::new();
        for request @ Request { connection, replies, form, reads, .. } in &self.record.requests {
            let replies = self.sessions.replies(*connection).get(replies.clone()).unwrap_or_default();
            ensure!(!replies.is_empty() || self.fault_percent > 0, Liveness, "{request:?} gets no reply");
            let answers = match form {
                Form::Pipeline => Vec::from_iter(replies.iter().zip(reads.chunks(1))),
                _ => Vec::from_iter(replies.last().map(|reply| (reply, &reads[..]))),
            };
            for (reply @ Reply { text, at_us, .. }, reads) in answers {
                if text.starts_with('-') {
                    let is_excused = !self.is_calm() || request.may_be_refused();
                    ensure!(is_excused && !text.starts_with("-ERR"), Liveness, "{request:?} gets {text}");
                    continue;
                }
                let numbers = match (form, reads) {
                    (Form::Pipeline, [(_, Read::Listing(_))]) => {
                        Vec::from_iter(text[1..].split(' ').next().and_then(|count| count.parse().ok()))
                    }
                    _ => integers(reply),
                };
                ensure!(numbers.len() >= reads.len(), Lifetimes, "{request:?} gets {text}");
                let age =
                    |(&(at, read), number): (&(usize, _), _)| (at, self.record.hashes[at].ages(read, number));
                let ages = reads.iter().zip(numbers).map(age).collect();
                sights.push(Sight { request, answered_ms: at_us.div_ceil(1_000) as i64, reads, ages });
            }
        }
        Ok(sights)
    }

    fn audit_ages(&self) -> CheckResult {
        let (sights, hashes) = (self.sights()?, &self.record.hashes);
        let mut reached = vec![Vec::new(); hashes.len()];
        for Sight { request, answered_ms, reads, ages } in &sights {
            for ((_, read), (at, age)) in reads.iter().zip(ages) {
                let is_ttl = matches!(read, Read::Left(_)) && age.end < i64::MAX;
                let slot = slot_of(hashes[*at].name.as_bytes());
                let reboot = self.record.reboots_ms.iter().find(|it| it.0 == slot && it.1 > request.sent_ms);
                let until_ms = reboot.filter(|_| is_ttl).map_or(i64::MAX, |it| it.1);
                reached[*at].push((*answered_ms, age.start, until_ms));
            }
        }
        let unix_ms = |at: usize, age_ms: i64| age_ms.saturating_add(hashes[at].began_ms.unwrap_or(0));
        for Sight { request, answered_ms, ages, .. } in &sights {
            let shown = || format!("{request:?} shows the ages {ages:?} at {answered_ms} ms");
            for &(at, Range { start, end }) in ages {
                let earlier = reached[at]
                    .iter()
                    .filter(|it| it.0 < request.sent_ms && *answered_ms <= it.2)
                    .map(|it| it.1);
                let beside = ages.iter().filter(|it| it.0 == at).map(|it| it.1.start);
                let least_ms = earlier.chain(beside).max().unwrap_or(0);
                ensure!(least_ms < end, Lifetimes, "{}, though hash {at} has reached {least_ms}", shown());
                let is_early = start > 0 && unix_ms(at, start) > answered_ms + ROUNDING_MS;
                ensure!(!is_early, Lifetimes, "{}: too soon for hash {at}", shown());
                let beside = ages.iter().map(|(other, age)| unix_ms(*other, age.start) - ROUNDING_MS);
                let moment_ms = beside.fold(request.sent_ms, i64::max);
                let is_late = self.is_calm() && unix_ms(at, end) <= moment_ms - ROUNDING_MS;
                ensure!(!is_late, Lifetimes, "{}: too late for hash {at}", shown());
            }
        }
        Ok(())
    }

    /// No event is made up, early or repeated, and only a subscriber that a fault has disconnected may lack one.
    fn audit_events(&self, subscriber: Connection) -> CheckResult {
        for hash @ Hash { name, lifetimes_ms, .. } in &self.record.hashes {
            let (Some(began_ms), key) = (hash.began_ms, &format!("{name}key")) else { continue };
            let emptied = usize::from(!hash.stays);
            for (event, key, age_ms, times) in [
                ("expired", key, hash.key_ms, 1..=1),
                ("del", key, 0, 0..=0),
                ("hexpired", name, lifetimes_ms[0], 1..=lifetimes_ms.len()),
                ("expired", name, 0, 0..=0),
                ("del", name, hash.end_ms(), emptied..=emptied),
            ] {
                let text = format!("__:{event} ${} {key}", key.len());
                let heard = self.sessions.replies(subscriber).iter().filter(|it| it.text.ends_with(&text));
                let heard_ms = Vec::from_iter(heard.map(|reply| (reply.at_us / 1_000) as i64));
                let is_lost =
                    self.fault_percent > 0 && heard_ms.is_empty() && self.sessions.has_ended(subscriber);
                let is_right = (is_lost || times.contains(&heard_ms.len()))
                    && heard_ms.iter().all(|ms| ms - began_ms + ROUNDING_MS >= age_ms);
                ensure!(is_right, Lifetimes, "{event} of {key}, from {began_ms} ms, comes at {heard_ms:?}");
            }
        }
        Ok(())
    }
}
