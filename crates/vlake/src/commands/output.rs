//! Results go to standard output, as text or JSON. Progress goes to standard error, mostly only on a terminal.

use std::convert::Infallible;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use comfy_table::Table;
use comfy_table::presets::NOTHING;
use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(30);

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
        let text = match self.is_json {
            // JSON allows DEL and the C1 controls in a string.
            true => replace_controls(&serde_json::to_string(value)?, |it| {
                format!("\\u{:04x}", it as u32)
            }),
            false => escape_controls(&format_text(value)),
        };
        Ok(writeln!(io::stdout(), "{text}")?)
    }
}

/// Escapes the control characters of `text` other than line breaks and tabs, because a terminal would obey them.
pub fn escape_controls(text: &str) -> String {
    replace_controls(text, |character| character.escape_debug().to_string())
}

fn replace_controls(text: &str, escape: impl Fn(char) -> String) -> String {
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() && !matches!(character, '\n' | '\t') {
            true => output.push_str(&escape(character)),
            false => output.push(character),
        }
    }
    output
}

/// Aligns cells under a header. Control characters, which a terminal would obey, are escaped.
pub fn format_table(
    header: impl IntoIterator<Item = impl Into<String>>,
    rows: impl IntoIterator<Item = Vec<String>>,
) -> String {
    let escape = |cell: String| {
        if cell.contains(char::is_control) { cell.escape_debug().to_string() } else { cell }
    };
    let mut table = Table::new();
    table.load_style(NOTHING).set_header(header.into_iter().map(|name| escape(name.into())));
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

/// Adds the rate and the remaining time to `bar`. Without a terminal, it prints them periodically.
pub async fn report_progress(bar: &ProgressBar) -> Infallible {
    let interval = if bar.is_hidden() { PROGRESS_LINE_INTERVAL } else { Duration::from_secs(1) };
    loop {
        tokio::time::sleep(interval).await;
        let (position, length) = (bar.position(), bar.length().unwrap_or(0));
        if position > 0 {
            let remaining =
                bar.elapsed().mul_f64(length.saturating_sub(position) as f64 / position as f64);
            let rate = position as f64 / bar.elapsed().as_secs_f64();
            bar.set_message(format!("{rate:.1}/s, {} left", HumanDuration(remaining)));
        }
        if bar.is_hidden() {
            writeln!(io::stderr(), "{} {position}/{length} {}", bar.prefix(), bar.message()).ok();
        }
    }
}
