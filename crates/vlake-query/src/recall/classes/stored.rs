//! The two objects of a generation's classes. Searches read only the first.

use std::sync::Arc;

use bytes::Bytes;
use vlake_catalog::{ClassSummary, LearnedClasses, ObjectKind, ObjectRef};
use vlake_core::{Error, Result};
use vlake_index::{
    CLASS_SAMPLES_FORMAT, Membership, PROMISED_RECALL, TrafficClass, TrafficClasses,
};
use vlake_storage::{Store, is_damaged_or_unreadable};

use super::measured::{MeasuredClasses, StoredSamples};
use super::measurer::Measurer;

/// What is lost or damaged is left out, and is then learned again.
pub(super) async fn read_classes(measurer: &Measurer) -> Result<MeasuredClasses> {
    let (context, index) = (measurer.create_context(), &measurer.index);
    let classes = index.load_classes(&context).await?.filter(|it| !it.classes.is_empty());
    let Some((classes, stored)) = classes.zip(index.generation.calibration.classes.as_ref()) else {
        let classes = TrafficClasses::new(&*index.load_model(&context).await?);
        return Ok(MeasuredClasses { classes, ..MeasuredClasses::default() });
    };
    let read_samples = async {
        let bytes = index.loader.get_store().get(&stored.samples.path).await?;
        context.compute(move || decode_samples(&bytes)).await
    };
    let ignore_damage = |error: Error| {
        if is_damaged_or_unreadable(&error) { Ok(StoredSamples::default()) } else { Err(error) }
    };
    let mut samples = read_samples.await.or_else(ignore_damage)?;
    let exists = |Membership { class, stratum }: &Membership| {
        let class = classes.classes.get(*class);
        class.is_some_and(|class| stratum.is_none_or(|index| class.get_stratum(index).is_some()))
    };
    samples.by_stratum.retain(|membership, _| exists(membership));
    samples.needed_counts.retain(|membership, _| exists(membership));
    Ok(MeasuredClasses {
        classes: TrafficClasses::clone(&classes),
        row_count: stored.measured_row_count,
        index_state: stored.measured_index,
        samples,
    })
}

/// Those of version 1 are left out, because they lack their search counts and represent no traffic.
fn decode_samples(bytes: &[u8]) -> Result<StoredSamples> {
    match CLASS_SAMPLES_FORMAT.open_any_version(bytes)? {
        (1, _) => Ok(StoredSamples::default()),
        (_, payload) => CLASS_SAMPLES_FORMAT.deserialize(payload),
    }
}

pub(super) async fn write_classes(
    measurer: &Measurer,
    measured: &MeasuredClasses,
    create_path: impl Fn(ObjectKind) -> Arc<str>,
) -> Result<LearnedClasses> {
    let summaries =
        measured.classes.classes.iter().enumerate().filter_map(summarize_class).collect();
    // For the copy and its encoding.
    let context = measurer.create_context();
    let _buffers = context.reserve_read_buffers(2 * measured.estimate_size_bytes()).await?;
    let (measured_row_count, measured_index) = (measured.row_count, measured.index_state);
    let measured = measured.clone();
    let encode =
        move || (measured.classes.encode(), CLASS_SAMPLES_FORMAT.encode(&measured.samples));
    let (classes, samples) = context.compute(encode).await;
    let write_object = |path: Arc<str>, bytes: Bytes| async move {
        let size_bytes = bytes.len() as u64;
        measurer
            .index
            .loader
            .get_store()
            .put(&path, bytes)
            .await
            .map(|_| ObjectRef { path, size_bytes })
    };
    let (classes, samples) = futures::try_join!(
        write_object(create_path(ObjectKind::Classes), classes),
        write_object(create_path(ObjectKind::ClassSamples), samples)
    )?;
    Ok(LearnedClasses { classes, samples, summaries, measured_row_count, measured_index })
}

/// Returns `stored` for another generation, on which they are not measured.
pub(super) async fn copy_classes(
    store: &dyn Store,
    stored: &LearnedClasses,
    create_path: impl Fn(ObjectKind) -> Arc<str>,
) -> Result<LearnedClasses> {
    let copy_object = async |object: &ObjectRef, path: Arc<str>| {
        store.put(&path, store.get(&object.path).await?).await?;
        Result::<_>::Ok(ObjectRef { path, size_bytes: object.size_bytes })
    };
    let classes = copy_object(&stored.classes, create_path(ObjectKind::Classes)).await?;
    let samples = copy_object(&stored.samples, create_path(ObjectKind::ClassSamples)).await?;
    Ok(LearnedClasses { classes, samples, measured_index: None, ..stored.clone() })
}

/// Returns `None` for a class without an enabled stratum.
fn summarize_class((index, class): (usize, &TrafficClass)) -> Option<ClassSummary> {
    let curves = class.strata.iter().map(|stratum| &stratum.curve);
    let enabled = Vec::from_iter(
        curves.filter_map(|curve| Some((curve.query_count, curve.find_effort(PROMISED_RECALL)?))),
    );
    Some(ClassSummary {
        index,
        search_effort: enabled.first()?.1.0,
        stratum_count: enabled.len(),
        query_count: enabled.iter().map(|(count, _)| count).sum(),
        recall: enabled.iter().map(|(_, (_, recall))| *recall).fold(1.0, f64::min),
    })
}
