//! Keeps the dependencies between the crate's modules one-way. It reads the formatted source text.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// The rows of the table in the crate's documentation.
const LAYERS: [&[&str]; 10] = [
    &["state", "options"],
    &["log", "snapshot", "legacy"],
    &["inspection"],
    &["reader"],
    &["commit"],
    &["activation"],
    &["gc"],
    &["table"],
    &["catalog"],
    &["copy"],
];

struct SourceFile {
    path: PathBuf,
    layer: usize,
    /// Without comment lines.
    code: String,
}

fn find_layer(module: &str) -> Option<usize> {
    LAYERS.iter().position(|modules| modules.contains(&module))
}

fn split_identifiers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty())
}

/// The identifier that follows each occurrence of `prefix`.
fn list_identifiers_after<'a>(text: &'a str, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    text.split(prefix).skip(1).filter_map(|rest| split_identifiers(rest).next())
}

fn read_source_files() -> Vec<SourceFile> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let (mut pending_paths, mut files) = (vec![root.clone()], Vec::new());
    while let Some(path) = pending_paths.pop() {
        if path.is_dir() {
            pending_paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            continue;
        }
        let relative_path = path.strip_prefix(&root).unwrap().to_str().unwrap();
        let module = split_identifiers(relative_path).next().unwrap();
        if module != "lib" && !module.ends_with("_tests") {
            let layer = find_layer(module).unwrap_or_else(|| panic!("LAYERS lacks {module:?}"));
            let text = std::fs::read_to_string(&path).unwrap();
            let lines = text.lines().filter(|line| !line.trim_start().starts_with("//"));
            files.push(SourceFile { path, layer, code: Vec::from_iter(lines).join("\n") });
        }
    }
    files
}

#[test]
fn no_module_imports_from_a_higher_layer() {
    let mut export_layers = BTreeMap::new();
    for export in include_str!("lib.rs").split("pub use ").skip(1) {
        let mut names = split_identifiers(export.split(';').next().unwrap());
        let layer = find_layer(names.next().unwrap()).unwrap();
        export_layers.extend(names.map(|name| (name, layer)));
    }
    for SourceFile { path, layer, code } in read_source_files() {
        for rest in code.split("crate::").skip(1) {
            let names = match rest.starts_with('{') {
                true => Vec::from_iter(split_identifiers(rest.split(';').next().unwrap())),
                false => Vec::from_iter(split_identifiers(rest).next()),
            };
            for name in names {
                let name_layer = find_layer(name).or(export_layers.get(name).copied());
                assert!(name_layer <= Some(layer), "{path:?} imports {name} from a higher layer");
            }
        }
    }
}

/// A layer can add methods to the type of a lower one, and their calls need no import.
#[test]
fn no_module_calls_a_method_that_a_higher_layer_adds() {
    let files = read_source_files();
    let list_visible_names = |layer: usize, keyword: &'static str| -> BTreeSet<&str> {
        let visible_files = files.iter().filter(|file| file.layer <= layer);
        visible_files.flat_map(|file| list_identifiers_after(&file.code, keyword)).collect()
    };
    let mut added_method_count = 0;
    for layer in 0..LAYERS.len() {
        let type_names = list_visible_names(layer, "struct ");
        let function_names = list_visible_names(layer, "fn ");
        let higher_files = files.iter().filter(|file| file.layer > layer);
        let added_methods: BTreeSet<&str> = higher_files
            .flat_map(|file| file.code.split("\nimpl ").skip(1))
            .filter(|block| type_names.contains(split_identifiers(block).next().unwrap()))
            .flat_map(|block| list_identifiers_after(block.split("\n}").next().unwrap(), "fn "))
            .filter(|name| !function_names.contains(name))
            .collect();
        added_method_count += added_methods.len();
        for SourceFile { path, code, .. } in files.iter().filter(|file| file.layer == layer) {
            for name in &added_methods {
                let is_called = [".", "::"].iter().any(|it| code.contains(&format!("{it}{name}(")));
                assert!(!is_called, "{path:?} calls {name}, which a higher layer defines");
            }
        }
    }
    assert!(added_method_count > 0, "no impl block was recognized");
}
