//! Results go to standard output, as text or JSON. Progress goes to standard error, on a terminal.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use comfy_table::presets::NOTHING;
use comfy_table::{Row, Table};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or the text that `format_text` makes of it.
    pub fn print<T: Serialize>(
        self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> Result<()> {
        let text = if self.is_json { serde_json::to_string(value)? } else { format_text(value) };
        Ok(writeln!(io::stdout(), "{text}")?)
    }
}

/// Aligns cells under a header. Control characters, which a terminal would obey, are escaped.
pub fn format_table(header: impl Into<Row>, rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let escape = |cell: String| {
        if cell.contains(char::is_control) { cell.escape_debug().to_string() } else { cell }
    };
    let mut table = Table::new();
    table.load_style(NOTHING).set_header(header);
    table.add_rows(rows.into_iter().map(|row| row.into_iter().map(escape)));
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

pub fn create_progress_bar(label: &'static str, length: u64) -> ProgressBar {
    let template = "{prefix} [{bar:30}] {human_pos}/{human_len} {elapsed} {msg}";
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new(length).with_style(style.progress_chars("=> ")).with_prefix(label);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(200));
    }
    bar.with_finish(ProgressFinish::AndClear)
}
