//! Files that a sync registers.

use std::sync::Arc;

use arrow_array::types::Float32Type;
use arrow_array::{ArrayRef, Int64Array, ListArray, StringArray};
use parquet::basic::Compression;
use rand::RngExt;
use roaring::RoaringBitmap;
use vlake_catalog::{DataFile, TableSettings};
use vlake_core::{IdType, Result, RowId};
use vlake_storage::Store;
use vlake_table::{AddedFile, FileChange, LakeFile, RowPositions, Write};

use crate::fixture::{
    Fixture, create_batch, create_rng, create_small_page_properties, encode_parquet,
};

const PATH: &str = "source/0.parquet";
const ROW_COUNT: u32 = 900;

async fn register_file(fixture: &Fixture, deleted_positions: RoaringBitmap) -> Result<DataFile> {
    let lake_file = Some(LakeFile::default());
    let file = AddedFile { path: PATH.into(), deleted_positions, lake_file, ..Default::default() };
    fixture.write(Write::ChangeFiles(FileChange { add: vec![file], ..Default::default() })).await?;
    Ok(fixture.get_last_file().await)
}

#[tokio::test]
async fn deleted_rows_may_be_invalid_and_the_others_are_read_exactly() {
    for seed in 0..24 {
        let mut rng = create_rng(seed);
        let id_type = if seed % 2 == 0 { IdType::Int64 } else { IdType::String };
        let fixture = Fixture::new(TableSettings { id_type, ..TableSettings::new(3) }).await;
        let share = [0.01, 0.3, 0.9][seed as usize % 3];
        let deleted: RoaringBitmap = (0..ROW_COUNT).filter(|_| rng.random_bool(share)).collect();
        let (mut ids, mut vectors) = (Vec::new(), Vec::new());
        for position in 0..ROW_COUNT {
            let value = Some(position as f32 + 1.0);
            let defect = deleted.contains(position).then(|| rng.random_range(0..9));
            ids.push((defect != Some(0)).then_some(i64::from(position)));
            vectors.push(match defect {
                Some(1) => None,
                Some(2) => Some(vec![Some(f32::NAN); 3]),
                Some(3) => Some(vec![Some(0.0); 3]),
                Some(4) => Some(vec![value, None, value]),
                Some(5) => Some(vec![]),
                Some(6) => Some(vec![value; 2]),
                Some(7) => Some(vec![value; 400]),
                _ => Some(vec![value; 3]),
            });
        }
        let ids: ArrayRef = match id_type {
            IdType::Int64 => Arc::new(Int64Array::from(ids)),
            IdType::String => {
                Arc::new(StringArray::from_iter(ids.iter().map(|id| id.map(|id| id.to_string()))))
            }
        };
        let vectors = ListArray::from_iter_primitive::<Float32Type, _, _>(vectors);
        let properties =
            create_small_page_properties().set_dictionary_enabled(seed % 4 < 2).set_compression(
                if seed < 12 { Compression::UNCOMPRESSED } else { Compression::SNAPPY },
            );
        let content = encode_parquet(&create_batch(ids, Arc::new(vectors)), properties);
        fixture.store.put(PATH, content).await.unwrap();
        register_file(&fixture, RoaringBitmap::from([ROW_COUNT - 1]) - &deleted).await.unwrap_err();

        let file = register_file(&fixture, deleted.clone()).await.unwrap();
        assert_eq!(LakeFile::from_file(&file).unwrap().unwrap().excluded_positions, deleted);
        let kept: Vec<_> = (0..ROW_COUNT).filter(|it| !deleted.contains(*it)).collect();
        let positions = RowPositions::from_file(&file).unwrap();
        assert_eq!(Vec::from_iter((0..file.row_count).map(|it| positions.locate_row(it))), kept);
        let create_id = |position: &u32| match id_type {
            IdType::Int64 => RowId::Int64((*position).into()),
            IdType::String => RowId::String(position.to_string().into()),
        };
        let create_vector = |position: &u32| vec![*position as f32 + 1.0; 3];
        for start in [0, rng.random_range(0..file.row_count), file.row_count - 1] {
            let (rows, kept) = (start..file.row_count, &kept[start as usize..]);
            let ids = Vec::from_iter(kept.iter().map(create_id));
            let vectors = Vec::from_iter(kept.iter().map(create_vector));
            let streamed = fixture.read_rows(&file, rows.clone()).await.unwrap();
            assert_eq!(streamed, (ids.clone(), vectors.concat()), "seed {seed}");
            let rows = Vec::from_iter(rows);
            assert_eq!(fixture.reader.read_vectors(&file, &rows).await.unwrap(), vectors);
            assert_eq!(fixture.reader.read_ids(&file, rows).await.unwrap(), ids);
        }
    }
}
