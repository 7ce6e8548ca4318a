//! Formats and parses the ISO 8601 text of every value of Parquet's temporal types, also beyond the range of `chrono`.

use arrow_array::timezone::Tz;
use chrono::{DateTime, Datelike, Offset, SecondsFormat};
use vlake_filter::NANOS_PER_DAY;

use crate::json_arrays::parse_decimal;

const NANOS_PER_SECOND: i128 = 1_000_000_000;
/// The Gregorian calendar repeats after 400 years.
const NANOS_PER_CYCLE: i128 = 146_097 * NANOS_PER_DAY;
/// `chrono` has the years up to 262,142.
const MAX_CYCLE_COUNT: i128 = 600;

/// In nanoseconds.
#[derive(Clone, Copy)]
pub(crate) struct TimeUnit(pub(super) i128);

impl TimeUnit {
    pub const SECOND: Self = Self(NANOS_PER_SECOND);
    pub const MILLISECOND: Self = Self(1_000_000);
    pub const MICROSECOND: Self = Self(1_000);
    pub const NANOSECOND: Self = Self(1);

    pub fn get_name(self) -> &'static str {
        match self.0 {
            1 => "ns",
            1_000 => "us",
            1_000_000 => "ms",
            _ => "s",
        }
    }
}

pub(crate) fn get_utc_zone() -> Tz {
    "+00:00".parse().expect("the offset is valid")
}

/// A timestamp with a zone is an instant, so UTC keeps its value where the name is unknown.
pub(crate) fn parse_zone(name: &str) -> Tz {
    name.parse().unwrap_or_else(|_| get_utc_zone())
}

/// `nanos` counts from 1970-01-01T00:00:00.
pub(crate) fn format_timestamp(nanos: i128, zone: Option<Tz>) -> String {
    let cycle_count = nanos.div_euclid(NANOS_PER_CYCLE);
    let skipped_cycle_count = if cycle_count.abs() > MAX_CYCLE_COUNT { cycle_count } else { 0 };
    let nanos = nanos - skipped_cycle_count * NANOS_PER_CYCLE;
    let (seconds, fraction) =
        (nanos.div_euclid(NANOS_PER_SECOND), nanos.rem_euclid(NANOS_PER_SECOND));
    let time =
        DateTime::from_timestamp(seconds as i64, fraction as u32).expect("the year is in range");
    let text = match zone.map(|zone| time.with_timezone(&zone)) {
        None => format!("{}T{}", time.date_naive(), time.time()),
        // An offset in RFC 3339 has no seconds.
        Some(local)
            if skipped_cycle_count == 0 && local.offset().fix().local_minus_utc() % 60 == 0 =>
        {
            local.to_rfc3339_opts(SecondsFormat::AutoSi, true)
        }
        Some(_) => time.to_rfc3339_opts(SecondsFormat::AutoSi, true),
    };
    match skipped_cycle_count {
        0 => text,
        _ => format!("{:+}{}", i128::from(time.year()) + 400 * skipped_cycle_count, &text[4..]),
    }
}

pub(crate) fn format_date(day: i128) -> String {
    format_timestamp(day * NANOS_PER_DAY, None).trim_end_matches("T00:00:00").to_owned()
}

/// DuckDB has the time 24:00:00.
pub(super) fn format_time(nanos: i128) -> String {
    let (sign, nanos) = (if nanos < 0 { "-" } else { "" }, nanos.abs());
    let (seconds, fraction) = (nanos / NANOS_PER_SECOND, nanos % NANOS_PER_SECOND);
    let (hour, minute, second) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
    let text = format!("{sign}{hour:02}:{minute:02}:{second:02}.{fraction:09}");
    text.trim_end_matches("000").trim_end_matches('.').to_owned()
}

pub(super) fn format_duration(nanos: i128) -> String {
    match nanos {
        0 => "P0D".to_owned(),
        ..0 => format!("-PT{}S", format_seconds(-nanos)),
        _ => format!("PT{}S", format_seconds(nanos)),
    }
}

pub(super) fn format_interval(month_count: i32, day_count: i32, milliseconds: i32) -> String {
    let seconds = format_seconds(i128::from(milliseconds) * TimeUnit::MILLISECOND.0);
    format!("P{month_count}M{day_count}DT{seconds}S")
}

fn format_seconds(nanos: i128) -> String {
    let (sign, nanos) = (if nanos < 0 { "-" } else { "" }, nanos.abs());
    let text = format!("{sign}{}.{:09}", nanos / NANOS_PER_SECOND, nanos % NANOS_PER_SECOND);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// As [`vlake_filter::parse_timestamp`], but takes every year, and no fraction of a nanosecond.
pub(crate) fn parse_timestamp(text: &str) -> Option<i128> {
    let fraction = text.split_once('.').map_or("", |(_, fraction)| fraction);
    if fraction.bytes().take_while(u8::is_ascii_digit).skip(9).any(|digit| digit != b'0') {
        return None;
    }
    vlake_filter::parse_timestamp(text).or_else(|| {
        let (year, remainder) = text.split_at(1 + text.get(1..)?.find('-')?);
        let year = i128::from(year.parse::<i64>().ok()?);
        let text = format!("{:04}{remainder}", year.rem_euclid(400));
        let cycle_nanos = year.div_euclid(400).checked_mul(NANOS_PER_CYCLE)?;
        Some(cycle_nanos + vlake_filter::parse_timestamp(&text)?)
    })
}

/// The nanoseconds of a date, or of a timestamp at midnight in UTC, which has no offset or one of zero.
pub(crate) fn parse_date(text: &str) -> Option<i128> {
    let time = text.split_once(['T', ' ']).map_or("", |(_, time)| time);
    parse_timestamp(text).filter(|_| time.bytes().all(|byte| b"0:.Zz+-".contains(&byte)))
}

/// The nanoseconds of `HH:MM` or `HH:MM:SS`, whose seconds may have a fraction.
pub(crate) fn parse_time(text: &str) -> Option<i128> {
    let (sign, text) = split_sign(text);
    let (hours, remainder) = text.split_once(':')?;
    let (minutes, seconds) = remainder.split_once(':').unwrap_or((remainder, "00"));
    let (minute_count, nanos) = (minutes.parse::<u8>().ok()?, parse_seconds(seconds)?);
    let minute_nanos = 60 * NANOS_PER_SECOND;
    let total_minutes = 60 * i128::from(hours.parse::<u64>().ok()?) + i128::from(minute_count);
    (minutes.len() == 2 && minute_count < 60 && nanos < minute_nanos)
        .then(|| sign * (total_minutes * minute_nanos + nanos))
}

/// The nanoseconds of `P0D`, or of a number of seconds such as `-PT1.5S`.
pub(crate) fn parse_duration(text: &str) -> Option<i128> {
    match split_sign(text) {
        (_, "P0D") => Some(0),
        (sign, text) => Some(sign * parse_seconds(text.strip_prefix("PT")?.strip_suffix('S')?)?),
    }
}

fn split_sign(text: &str) -> (i128, &str) {
    text.strip_prefix('-').map_or((1, text), |magnitude| (-1, magnitude))
}

/// Returns nanoseconds.
fn parse_seconds(text: &str) -> Option<i128> {
    parse_decimal(text, 9).filter(|_| !text.contains(['-', 'e', 'E']))?.to_i128()
}
