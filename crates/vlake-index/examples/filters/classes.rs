//! Synthetic attributes for the rows of any data set, and classes of filters on them.

use std::ops::Range;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use vlake_filter::{Attribute, AttributeType, Predicate, Value, encode_row};
use vlake_vector::{assign_points, compute_dot, compute_squared_distance, get_sort_key};
use vlake_workload::RowSource;

const TOPIC_COUNT: usize = 1000;
/// Tenant `n` has a share of the rows that is proportional to `1 / n`.
const TENANT_COUNT: f64 = 5000.0;
/// `random` and `extent` are uniform below this.
const VALUE_END: u32 = 1_000_000;
const CHUNK_ROW_COUNT: usize = 4096;

/// Which rows match. A number is their share of the table, or a count of topics.
#[derive(Clone, Copy)]
pub enum Class {
    Unfiltered,
    Random(f64),
    /// A tenant drawn uniformly, or by its size.
    AnyTenant,
    BusyTenant,
    /// The topics nearest to the query, those farthest from it, or any; and a random share of their rows.
    Near(usize, f64),
    Far(usize, f64),
    Topics(usize, f64),
    /// All topics but the nearest.
    NotNear(usize),
    /// The rows that lie farthest along one direction. They are the edges of their clusters.
    Edge(f64),
}

pub const CLASSES: [(&str, Class); 25] = [
    ("unfiltered", Class::Unfiltered),
    ("random 100%", Class::Random(1.0)),
    ("random 50%", Class::Random(0.5)),
    ("random 10%", Class::Random(0.1)),
    ("random 3%", Class::Random(0.03)),
    ("random 1%", Class::Random(0.01)),
    ("random 0.3%", Class::Random(0.003)),
    ("random 0.1%", Class::Random(0.001)),
    ("random 0.03%", Class::Random(0.0003)),
    ("random 0.01%", Class::Random(0.0001)),
    ("random 0.001%", Class::Random(0.00001)),
    ("tenant, any", Class::AnyTenant),
    ("tenant, by size", Class::BusyTenant),
    ("near 10%", Class::Near(100, 1.0)),
    ("near 0.1%", Class::Near(1, 1.0)),
    ("near 0.01%", Class::Near(10, 0.01)),
    ("topics 10%", Class::Topics(100, 1.0)),
    ("topics 0.1%", Class::Topics(1, 1.0)),
    ("far 99%", Class::NotNear(10)),
    ("far 50%", Class::Far(500, 1.0)),
    ("far 10%", Class::Far(100, 1.0)),
    ("far 0.1%", Class::Far(1, 1.0)),
    ("far 0.001%", Class::Far(10, 0.001)),
    ("edge 10%", Class::Edge(0.1)),
    ("edge 0.1%", Class::Edge(0.001)),
];

/// Unset parts match every row.
#[derive(Default)]
pub struct Filter {
    random: Option<Range<u32>>,
    tenant: Option<u32>,
    /// Whether each topic matches.
    topics: Option<Vec<bool>>,
    extent_end: Option<u32>,
}

#[derive(Clone, Copy)]
struct Row {
    random: u32,
    tenant: u32,
    /// The nearest of some rows, which stand for the topics.
    topic: u32,
    extent: u32,
}

const NAMES: [&str; 4] = ["random", "tenant", "topic", "extent"];

pub struct Labels {
    rows: Vec<Row>,
    topics: Vec<f32>,
}

impl Labels {
    pub fn compute(source: &impl RowSource) -> Self {
        let read_rows = |rows: Range<usize>| source.read_rows(rows).into_raw_vec_and_offset().0;
        let row_count = source.get_row_count();
        let read_topic =
            |topic| read_rows(topic * row_count / TOPIC_COUNT..topic * row_count / TOPIC_COUNT + 1);
        let topics: Vec<f32> = (0..TOPIC_COUNT).into_par_iter().flat_map_iter(read_topic).collect();
        let dimension = topics.len() / TOPIC_COUNT;
        let label_chunk = |start: usize| {
            let values = read_rows(start..row_count.min(start + CHUNK_ROW_COUNT));
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(start as u64);
            let create_row = |(vector, topic)| {
                let (random, tenant) = (rng.random_range(0..VALUE_END), draw_busy_tenant(&mut rng));
                let key = get_sort_key(-compute_dot(vector, &topics[..dimension]));
                (Row { random, tenant, topic, extent: 0 }, key)
            };
            Vec::from_iter(
                values
                    .chunks(dimension)
                    .zip(assign_points(&values, &topics, dimension))
                    .map(create_row),
            )
        };
        let starts = (0..row_count).into_par_iter().step_by(CHUNK_ROW_COUNT);
        let (mut rows, keys): (Vec<Row>, Vec<i32>) = starts.flat_map_iter(label_chunk).unzip();
        let mut order = Vec::from_iter(0..row_count);
        order.par_sort_by_key(|&row| keys[row]);
        for (rank, row) in order.into_iter().enumerate() {
            rows[row].extent = (rank * VALUE_END as usize / row_count) as u32;
        }
        Self { rows, topics }
    }

    pub fn encode_row(&self, number: usize) -> Vec<u8> {
        let Row { random, tenant, topic, extent } = self.rows[number];
        let (tenant, mut bytes) = (format!("tenant-{tenant}"), Vec::new());
        let [random, topic, extent] = [random, topic, extent].map(|it| Value::Number(it.into()));
        encode_row((1..).zip([random, Value::String(&tenant), topic, extent]), &mut bytes);
        bytes
    }

    pub fn create_filter(&self, class: Class, query: &[f32], seed: u64) -> Filter {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed ^ 1 << 60);
        let scale = |share: f64| (share * f64::from(VALUE_END)) as u32;
        let mut topics = Vec::from_iter(self.topics.chunks(query.len()).enumerate());
        topics
            .sort_by_cached_key(|(_, topic)| get_sort_key(compute_squared_distance(query, topic)));
        let mut filter = Filter::default();
        let (ranks, share) = match class {
            Class::Unfiltered => return filter,
            Class::AnyTenant => {
                return Filter { tenant: Some(rng.random_range(1..TENANT_COUNT as u32)), ..filter };
            }
            Class::BusyTenant => {
                return Filter { tenant: Some(draw_busy_tenant(&mut rng)), ..filter };
            }
            Class::Edge(share) => return Filter { extent_end: Some(scale(share)), ..filter },
            Class::Random(share) => (None, share),
            Class::Near(count, share) => (Some(0..count), share),
            Class::Far(count, share) => (Some(TOPIC_COUNT - count..TOPIC_COUNT), share),
            Class::NotNear(count) => (Some(count..TOPIC_COUNT), 1.0),
            Class::Topics(count, share) => {
                topics.shuffle(&mut rng);
                (Some(0..count), share)
            }
        };
        if let Some(ranks) = ranks {
            let is_selected = filter.topics.insert(vec![false; TOPIC_COUNT]);
            topics[ranks].iter().for_each(|&(topic, _)| is_selected[topic] = true);
        }
        let start = rng.random_range(0..=VALUE_END - scale(share));
        filter.random =
            (share < 1.0 || filter.topics.is_none()).then(|| start..start + scale(share));
        filter
    }

    /// Does not use the filter's predicate.
    pub fn is_match(&self, filter: &Filter, number: usize) -> bool {
        let row = self.rows[number];
        filter.random.as_ref().is_none_or(|range| range.contains(&row.random))
            && filter.tenant.is_none_or(|tenant| tenant == row.tenant)
            && filter.topics.as_ref().is_none_or(|topics| topics[row.topic as usize])
            && filter.extent_end.is_none_or(|end| row.extent < end)
    }
}

impl Filter {
    pub fn bind(&self) -> Option<Arc<Predicate>> {
        let Self { random, tenant, topics, extent_end } = self;
        let format_topics = |topics: &Vec<bool>| {
            let numbers = (0..TOPIC_COUNT).filter(|&topic| topics[topic]).map(|it| it.to_string());
            format!("topic IN ({})", Vec::from_iter(numbers).join(", "))
        };
        let conditions = [
            random
                .as_ref()
                .map(|Range { start, end }| format!("random >= {start} AND random < {end}")),
            tenant.map(|tenant| format!("tenant = 'tenant-{tenant}'")),
            topics.as_ref().map(format_topics),
            extent_end.map(|end| format!("extent < {end}")),
        ];
        let text =
            conditions.into_iter().flatten().reduce(|left, right| format!("{left} AND {right}"))?;
        let create_attribute = |(id, name): (u32, &str)| Attribute {
            id,
            name: name.into(),
            value_type: Some(if name == "tenant" {
                AttributeType::String
            } else {
                AttributeType::Integer
            }),
        };
        let attributes = Vec::from_iter((1..).zip(NAMES).map(create_attribute));
        let predicate =
            vlake_filter::Filter::parse(&text).and_then(|filter| filter.bind(&attributes));
        Some(Arc::new(predicate.expect("the filter is valid")))
    }
}

fn draw_busy_tenant(rng: &mut Xoshiro256PlusPlus) -> u32 {
    TENANT_COUNT.powf(rng.random()) as u32
}
