//! Checks of the errors, and of the recovery, after stored objects were damaged.

use rustc_hash::FxHashMap;

use super::timeline::TableHistory;
use super::{Guarantee, Report};
use crate::history::{Damage, Request, Response};

pub fn check_damage_handling(table: &TableHistory, damage: &Damage, report: &mut Report) {
    let mut last_calls = FxHashMap::default();
    for &call in &table.calls {
        if let Response::Error { status: 500, message, .. } = &call.response
            && !damage.paths.iter().any(|path| message.contains(path))
        {
            let problem = "the message names no damaged object".to_owned();
            report.add_call_violation(Guarantee::DamageHandling, call, problem);
        }
        if let Request::Search(search) = call.request {
            last_calls.insert(search, call);
        }
    }
    for (search, call) in last_calls {
        // A rebuild does not repair the snapshots before it.
        if damage.is_recomputable && search.snapshot.is_none() && !call.response.is_success() {
            let problem = "the search did not recover".to_owned();
            report.add_call_violation(Guarantee::DamageHandling, call, problem);
        }
    }
}
