//! Keeps each row's candidate clusters from the first pass over the rows for the later ones.
//!
//! All passes have the same ranges, so a task reads the object of one earlier task. See journal/kept-routes.md.

use std::sync::Arc;

use vlake_core::Result;
use vlake_core::envelope::TRAILER_SIZE_BYTES;
use vlake_index::{Model, Routes};

use super::Rebuild;
use crate::resources::Resources;
use crate::rows::RowRange;
use crate::run::{RouteUse, read_bounded_object};

/// The path of the routes of one range, if they were kept.
pub(super) type RoutesPath = Option<Arc<str>>;

/// Whether the routes of `range` leave at least half of a task's buffer to its entries.
fn has_room_for_routes(resources: &Resources, range: &RowRange) -> bool {
    range.row_count as usize * Routes::ROW_SIZE_BYTES
        <= resources.memory.get_buffer_size_bytes() / 2
}

/// For a task of a later pass.
pub(super) async fn read_routes(
    resources: &Arc<Resources>,
    model: &Arc<Model>,
    range: &RowRange,
    path: RoutesPath,
) -> Result<RouteUse> {
    let Some(path) = path.filter(|_| has_room_for_routes(resources, range)) else {
        return Ok(RouteUse::Discard);
    };
    // Deleted rows and null vectors have no route.
    let max_size_bytes = range.row_count as usize * Routes::ROW_SIZE_BYTES + TRAILER_SIZE_BYTES;
    let bytes = read_bounded_object(&*resources.spill_store, &path, max_size_bytes as u64).await?;
    let model = model.clone();
    let routes = resources.compute(move || Routes::decode(&model, bytes)).await;
    Ok(RouteUse::Reuse(Arc::new(routes.map_err(|error| error.with_context(&path))?)))
}

impl Rebuild {
    /// For a task of the first pass.
    pub(super) fn should_record_routes(&self, resources: &Resources, range: &RowRange) -> bool {
        self.plan.route_size_bytes > 0 && has_room_for_routes(resources, range)
    }

    pub(super) async fn write_routes(
        &self,
        resources: &Arc<Resources>,
        routes: Routes,
    ) -> Result<Arc<str>> {
        let path = self.create_scratch_path("routes");
        let mut upload = resources.create_upload(&resources.spill_store, &path);
        upload.write(resources.compute(move || routes.encode()).await).await?;
        upload.finish().await?;
        Ok(path)
    }

    pub(super) async fn release_routes(&self, paths: Vec<RoutesPath>) {
        let paths = Vec::from_iter(paths.into_iter().flatten());
        if !paths.is_empty() {
            self.spills.release_objects(paths).await;
        }
    }
}
