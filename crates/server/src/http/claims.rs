//! The requests by which `skein heal` and `skein replace` have a leader commit a [claim](skein_data::Succession).
//!
//! The leader judges by what it sees itself, since the asker may be cut off from a healthy server. What it has checked stays true of the
//! shard's membership, because the claim commits only if no other has since.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use skein_config::{ClaimRequest, Config, NodeConfig};
use skein_data::Succession;
use skein_protocol::{Command, Generation, NodeId};

use crate::monitoring::{Observer, stuck, succession};
use crate::net::connector::Purpose;
use crate::replica_handle::Mail;

/// A follower that has owed an ack for longer is not counted on.
const ACKING_US: u64 = 500_000;

type Failure = (StatusCode, String);

fn later(why: &str) -> Failure {
    (StatusCode::SERVICE_UNAVAILABLE, why.to_owned())
}

pub(super) async fn open(
    State(node): State<Arc<Observer>>,
    Json(request): Json<ClaimRequest>,
) -> Result<(), Failure> {
    let current = succession::current(&node);
    let next = current.next(Some(request.server.claim(request.replica, request.silent_for.is_some())));
    let refused = |why| (StatusCode::CONFLICT, why);
    if current.claim == next.claim {
        return Ok(());
    } else if current.version > request.version {
        return Err(refused(
            "another replacement in this shard has just begun or ended; try again".to_owned(),
        ));
    } else if !node.stats.leads.load(Relaxed) || current.version < request.version {
        return Err(later("it does not lead its shard"));
    }
    if let Some(open) = current.claim.as_ref().filter(|_| !current.leads_to(&next)) {
        let (_, NodeConfig { id, client, .. }) = NodeConfig::of_claim(node.membership.me.shard, open)
            .map_err(|error| refused(error.to_string()))?;
        return Err(refused(format!(
            "{id} at {client} is replacing a server of this shard, and must start and catch up first"
        )));
    }
    let place = NodeId { replica: request.replica, ..node.membership.me };
    check_members(&node.membership.current(), place, &request).map_err(refused)?;
    if let Some(silent_for) = request.silent_for {
        check_health(&node, place, &request.also_dead, silent_for).await.map_err(refused)?;
    }
    succession::commit(&node, next).await.then_some(()).ok_or(later("the claim has not committed"))
}

/// Closes the claim of a successor that has not started. A learner never promotes itself, and a spare's node asks first.
pub(super) async fn withdraw(
    State(node): State<Arc<Observer>>,
    Path(generation): Path<Generation>,
) -> Result<(), Failure> {
    let current = succession::current(&node);
    let is_other = current.claim.as_ref().is_none_or(|claim| claim.generation != generation);
    if node.membership.current().nodes().any(|(_, member)| member.generation == generation) {
        return Err((StatusCode::CONFLICT, "its successor has just taken the place".to_owned()));
    }
    (is_other || succession::commit(&node, current.next(None)).await)
        .then_some(())
        .ok_or(later("the change has not committed"))
}

/// Tells a server whose log is behind what its shard has committed. The request names it, since another may have its address by now.
pub(super) async fn tell(
    State(node): State<Arc<Observer>>,
    Path(id): Path<String>,
    Json(succession): Json<Succession>,
) -> Result<(), Failure> {
    let own = &node.membership.own().id;
    if id != *own {
        return Err((StatusCode::CONFLICT, format!("this is {own}, not {id}")));
    }
    node.event_loop.post(Mail::Command(Command::Claims(succession)));
    Ok(())
}

fn check_members(config: &Config, place: NodeId, request: &ClaimRequest) -> Result<(), String> {
    let members = &config.shards[usize::from(place.shard)].nodes;
    if request.generations.len() != members.len() || usize::from(place.replica) >= members.len() {
        return Err("this shard has another number of replicas".to_owned());
    }
    for ((replica, member), &known) in (0..).zip(members).zip(&request.generations) {
        // In the place itself the asker may know of a successor that has never started.
        let is_known = match replica == place.replica {
            true => (member.generation..request.server.generation).contains(&known),
            false => member.generation == known,
        };
        if !is_known {
            return Err(format!("the shard has {} where the command expects another server", member.id));
        }
    }
    let mut config = config.clone();
    config.learn_successor(place, &request.server);
    config.validate().map_err(|error| error.to_string())
}

/// Fails unless the server at `place` has been dead for so long, and the shard can do without its disk.
async fn check_health(
    node: &Arc<Observer>,
    place: NodeId,
    also_dead: &[u8],
    silent_for: Duration,
) -> Result<(), String> {
    let name = |place| node.membership.config_of(place).id;
    let followers = stuck::inspect(node, u64::MAX).await.unwrap_or_default().followers;
    let lag_of = |place| followers.iter().find(|lag| lag.node == place);
    if !silent_for.is_zero() {
        let is_silent = lag_of(place).is_some_and(|lag| Duration::from_micros(lag.silent_us) >= silent_for);
        // One that is copying acks nothing.
        if !is_silent || node.connector.open(place, Purpose::Ping).await.is_ok() {
            return Err(format!("the leader has not missed {} for long enough", name(place)));
        }
    }
    let origin = node.status().origin;
    for other in (0..node.membership.config.replicas() as u8).map(|replica| NodeId { replica, ..place }) {
        let is_dead =
            also_dead.contains(&other.replica) && also_dead.len() < node.membership.config.replicas() / 2;
        if other == place || is_dead {
            continue;
        }
        let acks = lag_of(other)
            .is_some_and(|lag| lag.blocks.is_some() && lag.silent_us < ACKING_US && !lag.is_unfit);
        let status = succession::status_if_recovered(node, other).await;
        if !(acks || other == node.membership.me)
            || !status.is_some_and(|it| it.is_sound() && it.origin == origin)
        {
            return Err(format!(
                "{} is not sound, so the shard may need the disk of {}",
                name(other),
                name(place)
            ));
        }
    }
    Ok(())
}
