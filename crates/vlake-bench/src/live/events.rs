//! Faults and operations that happen at a set time during a run.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use clap::ValueEnum;
use rustix::process::Signal;
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_client::Faults;

use super::cluster::LocalCluster;

/// A slow node runs for `SLOW_RUN_TIME`, then stops for `SLOW_STOP_TIME`, `SLOW_CYCLE_COUNT` times.
const SLOW_RUN_TIME: Duration = Duration::from_millis(10);
const SLOW_STOP_TIME: Duration = Duration::from_millis(40);
const SLOW_CYCLE_COUNT: usize = 300;
/// A slow disk adds this to each read, for `SLOW_DISK_DURATION`.
const SLOW_DISK_DELAY_MS: u16 = 10;
const SLOW_DISK_DURATION: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Action {
    Kill,
    Pause,
    Resume,
    Slow,
    SlowDisk,
    Drain,
    Wipe,
    Start,
    Rebuild,
}

#[derive(Clone, Serialize)]
pub struct Event {
    seconds: f64,
    action: Action,
    node: usize,
    /// The time that the action took, and the size of the node's disk cache at its end. A start ends when the node
    /// is ready.
    duration_seconds: f64,
    cache_bytes: Option<u64>,
}

impl FromStr for Event {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [seconds, action, node] = text.split(':').collect::<Vec<_>>()[..] else {
            bail!("expected SECONDS:ACTION:NODE");
        };
        let action = Action::from_str(action, false).map_err(|message| anyhow!(message))?;
        let (seconds, node) = (seconds.parse::<u32>()?.into(), node.parse()?);
        Ok(Self { seconds, action, node, duration_seconds: 0.0, cache_bytes: None })
    }
}

/// Runs `events` in order, each after the previous one has finished, and returns them with their
/// actual start times.
pub async fn run_events(
    events: &[Event],
    cluster: &mut LocalCluster<'_>,
    table: &str,
) -> Result<Vec<Event>> {
    let (start, mut finished_events) = (Instant::now(), Vec::new());
    for &Event { seconds, action, node, .. } in events {
        let node_count = cluster.get_node_count();
        ensure!(node < node_count, "--event names node {node}, but there are {node_count} nodes");
        sleep_until(start + Duration::from_secs_f64(seconds)).await;
        let seconds = start.elapsed().as_secs_f64();
        match action {
            Action::Kill => cluster.stop_node(node, Signal::KILL).await?,
            Action::Drain => cluster.stop_node(node, Signal::TERM).await?,
            Action::Wipe => cluster.delete_cache(node).await?,
            Action::Start => cluster.start_node(node).await?,
            Action::Pause => cluster.send_signal(node, Signal::STOP)?,
            Action::Resume => cluster.send_signal(node, Signal::CONT)?,
            Action::Slow => {
                for _ in 0..SLOW_CYCLE_COUNT {
                    cluster.send_signal(node, Signal::STOP)?;
                    sleep(SLOW_STOP_TIME).await;
                    cluster.send_signal(node, Signal::CONT)?;
                    sleep(SLOW_RUN_TIME).await;
                }
            }
            Action::SlowDisk => {
                let client = cluster.connect_node(node)?;
                let faults = Faults { disk_read_delay_ms: SLOW_DISK_DELAY_MS, ..Faults::default() };
                client.set_faults(&faults).await?;
                sleep(SLOW_DISK_DURATION).await;
                client.set_faults(&Faults::default()).await?;
            }
            Action::Rebuild => {
                cluster.connect_node(node)?.request_rebuild(table).await?;
            }
        }
        let duration_seconds = start.elapsed().as_secs_f64() - seconds;
        let cache_bytes = match action {
            Action::Start => cluster.measure_cache_bytes(node).await?,
            _ => None,
        };
        finished_events.push(Event { seconds, action, node, duration_seconds, cache_bytes });
    }
    Ok(finished_events)
}
