//! Checks of the data files: their number, their paths and their bytes.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::model::{Model, Visibility};
use super::timeline::TableHistory;
use super::{Guarantee, Report};
use crate::history::Response;

/// The path of each file that a result named, by the indexes of its write and of the file in it.
type Paths<'a> = BTreeMap<(usize, usize), &'a str>;

pub fn check_files(table: &TableHistory, model: &Model, report: &mut Report) {
    let paths = check_paths(table, model, report);
    let rows_by_path = list_file_rows(model, &paths);
    check_listings(table, model, &rows_by_path, report);
    check_samples(table, model, &rows_by_path, report);
    check_bytes(table, paths.into_values().collect(), report);
    if !table.table.is_recreated {
        check_file_counts(table, model, report);
    }
}

/// Checks that the rows of one written file always have one path, and returns the paths.
fn check_paths<'a>(table: &TableHistory<'a>, model: &Model, report: &mut Report) -> Paths<'a> {
    let data_directory = format!("{}/data/", table.table.name);
    let mut paths = BTreeMap::new();
    for call in &table.calls {
        let Response::Answer(answer) = &call.response else { continue };
        for result in &answer.results {
            if model.compacted_files.contains_key(&result.file) {
                report.add_count("results from compacted files", 1);
                continue;
            }
            let Some(row) = model.find_row(result).map(|row| &model.rows[row]) else { continue };
            let is_expected = match &table.writes[row.write].write.files[row.file].registered_path {
                Some(path) => result.file == *path,
                None => result.file.starts_with(&data_directory),
            };
            let first_path = *paths.entry((row.write, row.file)).or_insert(result.file.as_str());
            if !is_expected {
                let problem = format!("{result:?} has the wrong file");
                report.add_call_violation(Guarantee::ResultValues, call, problem);
            } else if result.file != first_path {
                let problem = format!("the write of {result:?} also committed {first_path}");
                report.add_call_violation(Guarantee::Idempotency, call, problem);
            }
        }
    }
    paths
}

/// By path, the indexes of a file's rows in the model.
type FileRows<'a> = FxHashMap<&'a str, Vec<usize>>;

fn list_file_rows<'a>(model: &'a Model, paths: &Paths<'a>) -> FileRows<'a> {
    let list_rows = |(&(write, file), &path): (&(usize, usize), &&'a str)| {
        (
            path,
            model.writes[write].rows.clone().filter(|&row| model.rows[row].file == file).collect(),
        )
    };
    let compacted_files =
        model.compacted_files.iter().map(|(path, (_, rows))| (&**path, rows.clone()));
    paths.iter().map(list_rows).chain(compacted_files).collect()
}

/// Checks that a sampled row is live in the snapshot, and has the bytes of the vector that was written.
fn check_samples(table: &TableHistory, model: &Model, files: &FileRows, report: &mut Report) {
    for call in &table.calls {
        let Response::Sample(sample) = &call.response else { continue };
        for sampled in &sample.rows {
            let Some(rows) = files.get(sampled.file.as_str()) else { continue };
            report.add_count("sampled rows", 1);
            let row = rows.get(sampled.row).copied();
            let visibility = row.map(|row| model.get_visibility(row, sample.snapshot));
            if let Some(Visibility::Uncommitted | Visibility::HiddenBy(_)) = visibility {
                let problem = format!("{sampled:?} is not live in the snapshot: {visibility:?}");
                report.add_call_violation(Guarantee::SnapshotIsolation, call, problem);
            }
            let expected = row.map(|row| table.table.encode_row_vector(model.rows[row].row.serial));
            if expected.as_ref() != Some(&sampled.vector) {
                let problem = format!("{sampled:?} was written as {expected:?}");
                report.add_call_violation(Guarantee::ResultValues, call, problem);
            }
        }
    }
}

/// Checks that a listing's `deleted_rows` are exactly the hidden rows.
fn check_listings(table: &TableHistory, model: &Model, files: &FileRows, report: &mut Report) {
    for call in &table.calls {
        let Response::Listing(listing) = &call.response else { continue };
        for listed in &listing.files {
            let Some(rows) = files.get(listed.path.as_str()) else { continue };
            report.add_count("listed files", 1);
            let is_pinned = call.request.get_pinned_snapshot().is_some();
            report.add_count("listed files, pinned", usize::from(is_pinned));
            if model.lacks_file(&listed.path, listing.snapshot) {
                let problem = format!("the snapshot lacks {}", listed.path);
                report.add_call_violation(Guarantee::SnapshotIsolation, call, problem);
            }
            for (position, &row) in rows.iter().enumerate() {
                let visibility = model.get_visibility(row, listing.snapshot);
                let guarantee = match (visibility, listed.deleted_rows.contains(&position)) {
                    (Visibility::Live, true) => Guarantee::NoLostRow,
                    (Visibility::HiddenBy(_), false) | (Visibility::Uncommitted, _) => {
                        Guarantee::SnapshotIsolation
                    }
                    _ => continue,
                };
                let problem = format!("row {position} of {listed:?} is {visibility:?}");
                report.add_call_violation(guarantee, call, problem);
            }
        }
    }
}

fn check_bytes<'a>(table: &TableHistory<'a>, mut paths: Vec<&'a str>, report: &mut Report) {
    if table.table.is_recreated {
        // The files that vlake wrote for a dropped table are deleted; registered ones never are.
        paths.clear();
    }
    let files = table.writes.iter().flat_map(|write| &write.write.files);
    paths.extend(files.filter_map(|file| file.registered_path.as_deref()));
    paths.extend(table.writes.iter().flat_map(|write| &write.write.compaction).map(|it| &*it.path));
    paths.sort_unstable();
    paths.dedup();
    let mut checksums_by_path: FxHashMap<&str, Vec<Option<u32>>> = FxHashMap::default();
    for read in &table.history.file_reads {
        checksums_by_path.entry(&read.path).or_default().push(read.checksum);
    }
    if checksums_by_path.is_empty() {
        // The run had no direct access to the store.
        return;
    }
    for path in paths {
        let checksums = checksums_by_path.get(path).map_or(&[None][..], Vec::as_slice);
        report.add_count("data files read twice", usize::from(checksums.len() > 1));
        if checksums.iter().any(|checksum| checksum.is_none() || *checksum != checksums[0]) {
            let description = format!("{path} was changed or deleted: checksums {checksums:?}");
            report.add_violation(Guarantee::ImmutableFiles, description);
        }
    }
}

/// A write that was committed twice shows in the status, even if all its rows are hidden.
fn check_file_counts(table: &TableHistory, model: &Model, report: &mut Report) {
    for call in &table.calls {
        let Response::Status(status) = call.response else { continue };
        // Files, then rows.
        let counts = [status.file_count, status.row_count].map(|count| count as isize);
        let (mut minimums, mut maximums) = ([0; 2], [0; 2]);
        for (write, model_write) in table.writes.iter().zip(&model.writes) {
            let compacted_count =
                write.write.compaction.as_ref().map_or(0, |it| it.removed_paths.len() - 1);
            let file_count = write.write.files.len() as isize - compacted_count as isize;
            for (index, count) in
                [file_count, model_write.rows.len() as isize].into_iter().enumerate()
            {
                let (minimum, maximum) = match model_write.is_in_snapshot(status.snapshot) {
                    Some(true) => (count, count),
                    Some(false) => (0, 0),
                    None => (count.min(0), count.max(0)),
                };
                minimums[index] += minimum;
                maximums[index] += maximum;
            }
        }
        let guarantee = if (0..2).any(|index| counts[index] < minimums[index]) {
            Guarantee::NoLostRow
        } else if (0..2).any(|index| counts[index] > maximums[index]) {
            Guarantee::Idempotency
        } else {
            continue;
        };
        let problem = format!("the snapshot has {minimums:?} to {maximums:?} files and rows");
        report.add_call_violation(guarantee, call, problem);
    }
}
