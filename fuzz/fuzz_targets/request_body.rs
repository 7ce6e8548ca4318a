//! The body of an append, in any format, is accepted or refused as the client's error.
//! Seed the corpus with small Parquet, Arrow and JSON files of 4-dimensional vectors.
#![no_main]

use bytes::Bytes;
use vlake_catalog::TableSettings;
use vlake_core::{ErrorKind, IdType};
use vlake_table::{InputRules, RowFormat, validate_rows};

libfuzzer_sys::fuzz_target!(
    // The default hook aborts, even on a panic of the Parquet or Arrow library that vlake catches.
    init: std::panic::set_hook(Box::new(|panic| eprintln!("{panic}"))),
    |content: &[u8]| {
        for format in [RowFormat::Parquet, RowFormat::ArrowStream, RowFormat::Json] {
            for id_type in [IdType::Int64, IdType::String] {
                let settings = TableSettings { id_type, ..TableSettings::new(4) };
                if let Err(error) = validate_rows(&InputRules::new(settings.clone()), format, Bytes::copy_from_slice(content)) {
                    assert!(matches!(error.kind(), ErrorKind::InvalidArgument | ErrorKind::TooLarge), "{error}");
                }
            }
        }
    }
);
