//! Damage to a stored object gives a clear error or a fallback, never a wrong answer.

use parquet::basic::Compression;
use vlake_catalog::{DataFile, TableSettings};
use vlake_core::{ErrorKind, Metric, Result};
use vlake_storage::Store;
use vlake_table::{ExactSearch, Residency, RowFormat};

use crate::fixture::*;

const DIMENSION: usize = 8;
const QUERY: [f32; DIMENSION] = [1.0; DIMENSION];

/// The results of a full read, a partial read, a point read and a column read.
async fn read_in_every_way(fixture: &Fixture, file: &DataFile) -> [Result<String>; 4] {
    [
        fixture.read_rows(file, 0..file.row_count).await.map(|rows| format!("{rows:?}")),
        fixture.read_rows(file, 280..290).await.map(|rows| format!("{rows:?}")),
        fixture.reader.read_vectors(file, &[3, 399]).await.map(|vectors| format!("{vectors:?}")),
        fixture.read_columns(file, &[300], &["id", "vector"]).await.map(|rows| format!("{rows:?}")),
    ]
}

#[tokio::test]
async fn flipped_bit_or_truncation_never_changes_a_read() {
    let fixture = Fixture::new(TableSettings::new(DIMENSION)).await;
    let batch = create_float32_batch(&generate_values(400 * DIMENSION, 1), DIMENSION);
    let parquet =
        encode_parquet(&batch, create_small_page_properties().set_compression(Compression::SNAPPY));
    for file in [
        fixture.register(parquet).await,
        fixture.append(RowFormat::ArrowStream, encode_arrow(&batch, None)).await,
    ] {
        let file = file.unwrap();
        let original = fixture.store.get(&file.path).await.unwrap();
        let expected = read_in_every_way(&fixture, &file).await.map(Result::unwrap);
        let mut error_counts = [0; 4];
        for offset in (0..original.len()).step_by(97).chain([original.len() - 1]) {
            let mut flipped = original.to_vec();
            flipped[offset] ^= 1 << (offset % 8);
            for damaged in [flipped.into(), original.slice(..offset)] {
                fixture.store.put(&file.path, damaged).await.unwrap();
                assert_eq!(
                    fixture.reader.verify_file(&file).await.unwrap_err().kind(),
                    ErrorKind::Corrupt
                );
                for (index, result) in
                    read_in_every_way(&fixture, &file).await.into_iter().enumerate()
                {
                    match result {
                        Ok(actual) => assert_eq!(actual, expected[index]),
                        Err(error) => {
                            assert_eq!(error.kind(), ErrorKind::Corrupt);
                            assert!(error.to_string().contains(&*file.path), "{error}");
                            error_counts[index] += 1;
                        }
                    }
                }
            }
        }
        assert!(error_counts.iter().all(|&count| count > 0), "{error_counts:?}");
    }
}

#[tokio::test]
async fn damaged_or_missing_file_index_falls_back_to_the_data_file() {
    let fixture = Fixture::new(TableSettings::new(DIMENSION)).await;
    let mut files = Vec::new();
    for row_count in [50, 400] {
        let batch = create_float32_batch(&generate_values(row_count * DIMENSION, 2), DIMENSION);
        files.push(
            fixture.append(RowFormat::ArrowStream, encode_arrow(&batch, None)).await.unwrap(),
        );
    }
    let [other_path, index_path] = [0, 1].map(|index| files[index].index.clone().unwrap().path);
    let search_file = async || {
        let read_count = fixture.count_reads();
        let loaded = fixture.reader.load_file(&files[1], Residency::Codes).await.unwrap();
        let mut search = ExactSearch::new(Metric::Cosine, &QUERY, 5, f64::INFINITY);
        search.scan_file(1, &loaded, |_, _| false);
        (search.finish().unscored, fixture.count_reads() - read_count)
    };
    let (expected, read_count) = search_file().await;
    assert_eq!(read_count, 1);

    let original = fixture.store.get(&index_path).await.unwrap();
    let mut flipped = original.to_vec();
    flipped[original.len() / 2] ^= 1;
    let other_index = fixture.store.get(&other_path).await.unwrap();
    for damaged in [Some(flipped.into()), Some(original.slice(..100)), Some(other_index), None] {
        match damaged {
            Some(content) => fixture.store.put(&index_path, content).await.unwrap(),
            None => fixture.store.delete(&index_path).await.unwrap(),
        }
        assert_eq!(search_file().await, (expected.clone(), 2));
        let error = fixture.reader.verify_file(&files[1]).await.unwrap_err();
        assert!(error.to_string().contains(&*index_path), "{error}");
    }
}

#[tokio::test]
async fn content_from_a_peer_is_verified() {
    let fixture = Fixture::new(TableSettings::new(DIMENSION)).await;
    let batch = create_float32_batch(&generate_values(100 * DIMENSION, 3), DIMENSION);
    let file = fixture.append(RowFormat::ArrowStream, encode_arrow(&batch, None)).await.unwrap();
    let content = fixture.store.get(&file.path).await.unwrap();
    assert!(fixture.reader.load_content(&file, content.clone()).await.is_ok());
    let mut flipped = content.to_vec();
    flipped[2000] ^= 1;
    for damaged in [flipped.into(), content.slice(..2000)] {
        let error = fixture.reader.load_content(&file, damaged).await.err().unwrap();
        assert_eq!(error.kind(), ErrorKind::Corrupt);
    }
}
