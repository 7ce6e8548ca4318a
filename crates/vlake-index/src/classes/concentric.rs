//! *Concentric* classes share a mean and a whitening, and have their own scales and strata. With many dimensions, a little
//! noise moves all queries of a class beyond its strata. A stratum that reached them would also admit far more unusual
//! features, because it has one limit for both scores. See journal/class-margin.md.

use super::fit::{QUANTILE_QUERY_COUNT, find_quantile};
use super::{Observation, OutlierScores, SearchKind, TrafficClass, TrafficClasses};

/// The vectors beyond the strata are *shifted* if their median score lies this far beyond. That of an exponential tail
/// lies 0.43 beyond.
const MIN_MEDIAN_SHIFT: f32 = 1.0;

pub(super) type Outlier<'a> = (&'a Observation, OutlierScores);

impl TrafficClass {
    /// Returns those of `outliers` whose vectors are beyond the strata, unless they look like the class's own tail.
    fn list_shifted_outliers<'a>(&self, outliers: &[Outlier<'a>]) -> Vec<Outlier<'a>> {
        let max_score = self.get_max_attached_score();
        let mut beyond = outliers.to_vec();
        beyond.retain(|(_, scores)| scores.vector > max_score && scores.vector.is_finite());
        let is_shifted = !beyond.is_empty()
            && find_quantile(beyond.iter().map(|(_, scores)| scores.vector), 0.5)
                >= max_score + MIN_MEDIAN_SHIFT;
        if is_shifted { beyond } else { Vec::new() }
    }

    /// Returns `None` unless enough of `outliers` are shifted.
    pub(super) fn fit_concentric_class(&self, outliers: &[Outlier<'_>]) -> Option<Self> {
        let members = Vec::from_iter(self.list_shifted_outliers(outliers).iter().map(|it| it.0));
        (members.len() >= QUANTILE_QUERY_COUNT)
            .then(|| Self::fit_scales(&self.mean, self.variance, self.whitening.clone(), &members))
    }

    /// Removes the shifted ones of `outliers` that the margin serves. They wait there for their concentric class.
    pub(super) fn remove_waiting_outliers(&self, outliers: &mut Vec<Outlier<'_>>) {
        if !self.list_shifted_outliers(outliers).is_empty() {
            let max_score = self.get_max_attached_score();
            outliers
                .retain(|&(_, scores)| scores.vector <= max_score || !self.is_in_margin(scores));
        }
    }
}

impl TrafficClasses {
    /// While the class at `index` awaits its margin, returns the next inner one, whose margin had the normalized `vector`
    /// before that class was added, with [`OutlierScores::vector`].
    pub(crate) fn find_previous_class(&self, index: usize, vector: &[f32]) -> Option<(usize, f32)> {
        let outer = Some(&self.classes[index]).filter(|it| it.awaits_margin())?;
        let get_median = |class: &TrafficClass| class.distance_scale.median;
        let inner = self.classes.iter().enumerate().filter(|(_, it)| {
            it.kind == outer.kind && it.mean == outer.mean && get_median(it) < get_median(outer)
        });
        let (index, class) =
            inner.max_by(|(_, left), (_, right)| get_median(left).total_cmp(&get_median(right)))?;
        Some((index, class.score_vector(vector)))
    }

    /// Returns the class of the normalized `vector`, with [`OutlierScores::vector`]. Of those with the nearest mean, it is
    /// the innermost whose strata reach the vector, or else the outermost.
    pub(crate) fn find_class(&self, kind: SearchKind, vector: &[f32]) -> Option<(usize, f32)> {
        let nearest = &self.classes[self.find_nearest_class(kind, vector)?];
        let distance = nearest.whitening.compute_distance(vector, &nearest.mean);
        let classes = self.classes.iter().enumerate();
        let mut concentric =
            Vec::from_iter(classes.filter(|(_, it)| it.kind == kind && it.mean == nearest.mean));
        concentric.sort_by(|(_, left), (_, right)| {
            left.distance_scale.median.total_cmp(&right.distance_scale.median)
        });
        let inner = (concentric.iter())
            .find(|(_, it)| it.score_distance(distance) <= it.get_max_attached_score());
        inner.or(concentric.last()).map(|(index, class)| (*index, class.score_distance(distance)))
    }
}
